# A simulated chain that is not the limit

## Problem

The chains run on the same machine as the cluster that they measure. At 10,000 orders/s on each of three, every 100 µs that an
order costs them is three cores. An order is three `eth_call`s and a send, and recovering the sender alone takes about 45 µs. The
budget was 200 µs an order, and 150 ms for a burst of 4,000.

## Design

One design was built. The alternatives named here were rejected by reasoning, not by measurement.

- **State is one flat map plus undo records.** Each commit publishes what it is about to overwrite, then overwrites it. A reader
  takes the flat value first and then walks the commits made since its block, so it never waits for a block and a read at the head
  is one lookup. A reorg is one more commit, and an orphan's state stays readable. Stacked per-block maps would make the commonest
  read the slowest, and a persistent tree would give the collector pointers to follow for every word.
- **go-ethereum decides what it can:** `core.ApplyMessage`, `txpool.ValidateTransaction` and `eip1559.CalcBaseFee`. The pool is ours,
  because it must hold, drop, keep losing attempts, act as a sequencer, and say when each transaction became includable.
- **Busy methods skip reflection:** fastjson in, appended bytes out.
- **Two append-only logs.** A block carries its state changes, so a restart runs no EVM. Writes are not synced by default: a kill
  cannot lose them, and a sync would compete for the disk with the store under test.

## Measurements

`go test ./internal/lab/simchain -run '^$' -bench 'Steady/10000|Burst' -benchtime 6x`, one run each, on a shared 32-core AMD EPYC with a
load average near 3. The second and third rows are one-line changes that were not committed.

| Variant | CPU per order at 10,000/s | p99 of a batch | Burst of 4,000 |
|---|---|---|---|
| As built | 169 µs | 2.3 ms | 27 ms |
| A new EVM for each call | 222 µs | 11.0 ms | 92 ms |
| A batch's senders recovered in turn | 176 µs | 2.4 ms | 39 ms |
| `CGO_ENABLED=0` | 297 µs | 5.4 ms | 49 ms |

Batches of 10 are too small to split, so the third row's first two figures show only the noise.

In a profile at 10,000/s, an order spent 48 µs recovering its sender, 40 µs in four EVM runs, 23 µs in system calls (the client's
too) and 6 µs parsing JSON. The first two are the real work, so tuning stopped there. Blocks are built on one core at 19 µs a
transaction, which puts a chain's ceiling near 50,000 orders/s. For this table the benchmark kept its requests
on the heap, so the collector ran less often than it would in a process of its own.

## Large blocks

On separate machines a chain must take 33,000 orders/s, and 9003 puts a second of them in one block. Whatever holds up a send
there is counted in Kestrel's wait. A profile of lock waits at that rate put 83% of them on one step, moving the pool to a new
block. It sorted every waiting transaction again and took each mined one out of an index by hash, missing the cache each time.

| Change | Why |
|---|---|
| The pool has no index by hash | A repeat is found by sender and nonce. `eth_getTransactionByHash` now searches the pool, which is rare. |
| A sender's transactions are read again only if something about it changed | That is new terms, a hold, a gap, too little balance, or a nonce that its own mined transactions do not explain. A moving base fee therefore still reads them all. |
| Each receipt carries its block's running totals | A receipt by hash used to walk the block up to its place. |
| A block's receipts are written from the cache | Each reader used to get a copy of 60 MB, which the collector cannot interrupt. |

The old pool and the new gave the same answers, blocks and includable times for 4,000 random scripts of about 500 steps. That
comparison was not committed.

Every run was on 7 cores of an AMD EPYC that other work shared, so compare within a pair. Before is 7959c6d with the same
benchmark, and after is b1bf955. CPU time includes the benchmark's client.

| `-bench 'Steady/33000/1s' -benchtime 10x`, three pairs | Before | After |
|---|---|---|
| Receipts by block: p99 of a batch | 248, 356, 25 ms | 23, 47, 2.8 ms |
| Receipts by block: CPU per order | 192, 180, 177 µs | 181, 191, 141 µs |
| Receipts by hash: p99 of a batch | 574, 99, 14 ms | 35, 25, 4.2 ms |
| Receipts by hash: CPU per order | 246, 230, 176 µs | 192, 186, 151 µs |

Each run began when the cores were idle, and the third pair's seem to have stayed so. An earlier pair by block, during which they
were crowded, had p99s of 1,333 and 151 ms. CPU per order with receipts by block did not change by more than the noise.

| On crowded cores | Before | After |
|---|---|---|
| CPU under the pool's lock for each mined transaction, 1 s blocks with slow inclusion, one run | 1.31 µs | 0.23 µs |
| The same with 250 ms blocks | 0.90 µs | 0.24 µs |
| `-bench Receipts`, a receipt by block, two runs | 7.9, 9.5 µs | 6.8, 7.2 µs |
| A receipt by hash, in batches of 500 | 39, 36 µs | 9.0, 9.3 µs |

A receipt by hash still costs 2 µs more, for reading its request and finding its block. Keeping the index and only sparing the
sort gained nothing that a profile showed: about 20 ms a block, before and after. Of what an order now costs, 49 µs is recovering
its sender and 37 µs is the EVM. The load generator's own code was a few µs an order in a profile, so it was left alone.

## Wrong guesses

The comparison with a go-ethereum node found two mistakes.

- The pool refused a delegated sender's second transaction with geth's error text. A node with default settings returns the hash
  instead. The error was a kindness that an executor could have come to rely on, so the simulator now drops it silently.
- Legacy transactions carried null `maxFeePerGas` fields that geth leaves out.

Reading the code found a third. A call saw the time at which its block was sealed, which can be a second after the timestamp in
the header. It now sees the header's.
