# How a signer spends a batch

## The problem

A lane has one allocating batch in flight, so the time to sign a batch is added to the wait of every order in it. Most batches
hold a few transactions, and those of a burst hold hundreds. A remote key store would take about 100 ms for each signature.

## Measured

`go test ./internal/signer -bench Decide`, on an AMD EPYC with 32 cores that was shared (load average about 12). Times are for
policy, digests, signatures and hashes together. One signature took 23 to 26 µs with cgo, and 33 µs without.

| Batch | In turn | Up to 8 goroutines, at least 4 signatures each |
|---|---|---|
| 8 | 170 µs | 147 to 159 µs |
| 16 | 340 µs | 238 to 282 µs |
| 64 | 1.39 ms | 0.59 ms |
| 256 | 5.48 ms | 2.07 to 2.21 ms |

The first guess was that four signatures repay a goroutine. At a batch of 8 the gain was a tenth, for a second thread woken on
every request, so the least share is now 8. With the machine saturated (load average 128), a batch of 16 gained nothing and one
of 256 went from 5.7 to 3.7 ms: the fan-out was no loss there either.

## Chosen

- **A key signs a whole batch.** With one digest to a call, the signer would need a goroutine for each transaction to hide a
  remote store's latency, and local keys would pay for that too. Now each kind of key picks its own concurrency.
- **A goroutine for each request,** so a large or slow batch holds up no other lane of the same executor.
- **No queue.** Past 16,384 transactions in progress a request is declined at once. That is about 0.4 s of one core, and a check
  is too old after 0.5 s, so queued work would be refused by the leader anyway.
- **An unknown key or chain blames no order.** While a key is being added, signers differ, and the one with the old configuration
  must not fail orders that the next can serve.
- **A lost leader outranks a policy refusal.** That refusal tells the executor that the transactions before the forbidden one
  went to the journal, which would be false.
