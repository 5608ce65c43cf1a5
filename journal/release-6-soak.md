# The soaks of version 6

Each [soak](soak.md) ran for 30 minutes, with a restore. The plain ones began on 36cc57e9 and were upgraded under load. A guarded one cannot be, since version 5 has no guard.
Before these, version 6 had only had soaks of five minutes.

**On the frozen code, the guarded soak passed, and all three plain ones failed.** They failed on long waits and on the reason `unincludable`. No run lost or doubled an order.

## Quotas

The soak had no quotas, so `--quota` was added. Each chain then has the benchmarks' three ordinary providers, 30, 70 and 150 ms away. Faults come on top of those, and neither judge allows for a quota.
Kestrel is told the quotas of two chains, and must learn those of the third.

Every such run had 10,000 units a second for each provider. Guarded runs had 500 orders a second, and plain ones 200. Both rates were guesses, made before the first run and then kept.
The plain one turned out to be about all that the quotas carry, so queues of half a minute were common. At these rates, Base's model is full only in spikes and cascades.

## Before the freeze

These shared 32 cores with other work, at a load average of about 130. The first had its data on disk, and the others in memory, where a sync costs nothing.

| Product at | Seed | Kind | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|
| 892d5754 | 2685829775 | [Bug 142](bug-142-just-under-the-ceiling.md)'s: plain, 3,000 a second, no quotas | 5,206,780 | 382 | 41 s | **`left_waiting` 2,233, `standstill` 2, `untrue_reason` 1** | **`untrue_reason` 607** |
| 892d5754 | 3382356352 | Guarded, quotas | 869,056 | 403 | 26 s | Passed | Passed |
| 892d5754 | 3727483896 | Plain, quotas | 348,934 | 432 | 45 s | **`untrue_reason` 3** | **`untrue_reason` 4** |
| With the fix of bug 207 | 3727483896 | Plain, quotas | 349,278 | 441 | 55 s | Passed | **`untrue_reason` 20** |

In none did a key have two effects, was an order lost, or did an end disagree with the chain about whether the order ran.

**Three untrue reasons were the product's.** That is [bug 207](bug-207-a-repair-waits-for-spare-quota.md). The mended judges still find it in that record.

**The waits came with a lack of processors.** For its first minute and a half, the large run had four cores, and for half of that it shared them with two other soaks. That was my mistake. Both standstills and 2,231 of the waits began then.
The other two waits were of 60 s and 63 s, on 9002, nine minutes later. That chain was sending 400 to 1,050 of its 1,350 orders a second. Each was the second order of its tag, so it waited twice for a queue of 30 s.
I put that backlog down to the busy machine, and did not prove it. Bug 142 did not show, although Base's fee passed the ceiling 136 times.

**The gap of 55 s** was a stop that was mined twice, and undone by a reorg each time. Its no-op came 26 s after the second. The promise starts afresh after a reorg, and the judge's count does not.

## Changes to the judges

All the other untrue reasons were tries that ended as `unincludable`, because their own checks kept them from being sent for 25 s.

| Case | What the manual says | Who rejected it |
|---|---|---|
| A reorg removes the block that fired a stop, just before its first send. Its trigger then stays false. | It is checked again, is not sent, and gets a no-op after 25 s. | The audit, which counted only nonces that a node had been sent |
| A call's price has grown old, while an earlier call of its tag is stuck on another lane. This happened once. | It holds its lane for up to 25 s, since that call might mend it. | Both. The soak's judge allowed it only for a false precondition. |

Both are now allowed, within the bounds of `audit/unsent.go` and `keptBack`. An independent reader, a model, read the changes before the runs below, and did not run them. It found four holes, and each is closed, with a planted violation:

- A trigger might have held again for a long time, while the lane sat on its stop.
- A false trigger alone excused a call beside a stuck one of its tag.
- So did a check that had failed at only the last block.
- All keys without a tag counted as one tag.

With these changes, the three failed records have no untrue reason but those of bug 207. No rule about waits was changed.

**A promise was also reworded.** The manual said that `unincludable` means "Miners would not take its last try", and no miner saw these calls. It promised the no-op, but not that label. The row now names both causes.
So the audit was right by the old wording. A stop can end that way once its tries are spent, as two did.

## The frozen code, at 20d10ea6

Both judges were those of that commit. Neither was changed afterwards, and no run was repeated. The four shared 14 cores, on a busy machine. The first had its data on disk, and the others in memory.

| Seed | Kind | Orders | Faults | Longest gap | Longest wait unsigned | Judge | Audit |
|---|---|---|---|---|---|---|---|
| 2685829775 | Bug 142's | 5,235,390 | 436 | 38 s | 100 s | **`left_waiting` 1,929** | **`not_linearizable` 22, `unrequested` 22** |
| 296516766 | Guarded, quotas | 868,654 | 463 | 43 s | 24 s | Passed | Passed |
| 351104412 | Plain, quotas | 347,980 | 454 | 37 s | 76 s | **`left_waiting` 1,059, `untrue_reason` 20** | **`untrue_reason` 1** |
| 3727483896 | Plain, quotas | 348,720 | 424 | 49 s | 94 s | **`left_waiting` 17,998** | **`untrue_reason` 15** |

Again no key had two effects, no order was lost, and every end agreed with the chain about whether the order ran. **Nothing below is fixed.**

**Behind a full quota, a lane mends a reorg too slowly, and sound orders lose a try.** This is the product's. In seed 351104412, a reorg undid a block with 464 of our calls. Two lanes were traced, and each then moved by only one to three nonces a second.
One also stood still behind stops. Sound calls behind those went unsent for 51 s, and were cleared as a line: "it blocked its lane for 44s (no node has taken it)". The traced order ran on its next try, 4 s later.
The manual allows a line to be cleared, and the judge does not know that rule. But neither miners nor their own checks had kept these calls back, so `unincludable` does not describe them. With `once` they would have failed.
That reorg accounts for 15 of the 20, and for the audit's one, a stop that was never sent. The other five, on 9002, were not traced. Why the lanes were so slow was not found. The credit for repairs is the first suspect.

**Seed 3727483896 asked more than the quotas carried.** All its long waits were on the chain whose quotas must be learnt, from the sixth minute to the end. Over 14 minutes, that chain sent 86 calls a second, and the load brings about 90 orders.
The manual lets a full quota hold orders, and the judge does not. The same seed had stayed under the limit twice, at 58 s and 46 s. The waits of seed 351104412 began within two minutes, on 9002, and were not traced.

**The audit's 15 in that run** are stops, as far as its five examples show. Three of those were signed just after a reorg had unfired them, and were never sent. Their trigger held again for 0.4 s, which the audit's new excuse does not allow in the last 25 s.
Another was first sent 39 s after it was signed, got a no-op 2 s later, and **ended as `unincludable`,** with its tries spent. It was not traced further.

**Bug 142 did not show.** On Base's model, the longest wait was 28 s and the longest standstill 1.6 s, though the fee passed the ceiling 52 times. That seed's long waits were all on 9001, and began within two minutes.
The chain then sent as few as 325 of its 1,350 orders a second. The other three soaks had just started, and the machine's load average reached 345. But 9001 also had a fee spike of 44 s, and no order on 9002 waited over 17 s. So the processors alone are not proved to be the cause.

**That seed's 22 keys in the audit look like the soak's own fault.** At its end, the soak cancels each order whose prerequisite was never acknowledged, through the client that the audit watches. The audit has not seen orders from before the recovery being sent.
All five examples have such a cancellation, and the one that was traced was made before the restore. Cancelling those through the other client should mend it.

## The judge against the guarantees

| Promise | How the soak's judge differs |
|---|---|
| A line of stuck calls is cleared within one 60 s | It gives each nonce its own 60 s, and only two calls in a row are shunned. |
| The count starts afresh after a reorg | It is stricter, and does not. |
| A check reads the newest block that two endpoints serve | It allows `max_head_age`. The audit is strict, but only after the recovery. |
| A call is checked again if its first send is late | Not judged |
| No guarded order runs past its deadline | Only the audit judges it. |
| A full quota or full processors may hold orders for over 60 s | It is stricter, and allows for neither. |

No soak has plain and guarded orders in one cluster, several shards, relays or a treasury.

## Not traced or tried

- In the large run, one lane took 16 s after a takeover to give no-ops to calls whose prices had grown old. A few seconds should do.
- A stop that a reorg unfires before its first send blocks its lane for 25 s. An early no-op would free the lane, and cost the stop a try.
