# What surrounds a plain order's calls

**The problem.** A plain order without a `gas_limit` took 17 calls in `R1` and `R5`, where the targets are 10 and 9. Its own calls may not be [folded](bundled-checks.md) or run in a row, since both brought bugs back.

**The result.** Two cuts take about two calls off a cascade in a rising market, and less elsewhere. **Both targets are missed, and are below what the check itself needs.**

## Every call

A throwaway build logged each request. These are calls an order on Base with seed 11, whose market surges, from one run each on four cores of a busy machine. `R1` had 1,500 orders before and 2,000 after, and `R5` 613.

| | `R1`, before | After | `R5`, before | After |
|---|---|---|---|---|
| The order's own: two conditions, an estimate and two runs | 11.64 | 11.28 | 12.27 | 12.30 |
| Heads beside a check | 0.92 | 0.90 | 0.96 | 0.99 |
| Canaries | 1.02 | 0.98 | 1.33 | 1.39 |
| The sender's balance | 0.72 | **0** | 0.94 | **0** |
| The rollup's fees, for a `max_fee` | 0.33 | 0.31 | 0.46 | 0.41 |
| A contract's code and a slot's price | 0.10 | 0.08 | 0.24 | 0.24 |
| Rechecks for bumps | 1.05 | **0** | 2.16 | **1.52** |
| Sends and pending nonces | 1.20 | 1.16 | 1.26 | 1.26 |
| Following, polls and tests | 1.03 | 0.96 | 1.07 | 1.13 |
| In all | 18.0 | 15.7 | 20.7 | 19.3 |

Nonce reads, which I had suspected, are under 0.1. A batch holds three or four orders, so hardly any two share a price.

**The floor is about 11:** five calls on two endpoints, and a send. Only a shared condition takes it lower, and 10 would need half of the prices shared and nothing else spent.
With a limit it is 7, and as views 3. The rest of the first row is the third endpoint, which a calm day's small checks ask so that no slow reply delays them, and checks that are lost while the quotas are being found.

## What changed

**The balance is read only where an estimate reverts** (e8661ec2). It tells a poor sender's estimate from a true revert, and every check asked for it. Now the first revert asks afterwards, at the same block, and for a minute the requests carry it again.
That first one costs its batch a round trip. A confirmation always carries it.

**No call is bumped for a block that came while its first send was on its way** (21a16d9b). Such a block cannot have left it out for its tip. [The same was done](distance-from-the-floor.md#what-changed) for blocks from before the signature.
It allows 250 ms, so a call that does need a bump gets it up to a block later on Base and Arbitrum, and no later on slow chains. Rechecks fell from 140 to 1 in `R1`, and from 79 to 59 in `R5`.

These are whole runs of `R1` with 4,000 orders and seed 3182555448, one each on four cores of a busy machine. Version 7's are [from another machine](honest-benchmarks.md), and version 8 has other changes too.

| | Calls: 7, 8 | Share of the allowed rate: 7, 8 | Target |
|---|---|---|---|
| Direct | 17.5, 15.8 | 0.53, 0.55 | 10 and 0.85 |
| With limits | 9.8, 8.6 | 0.66, 0.74 | 7 |
| Views with limits | 4.6, 5.0 | 0.73, 0.67 | 3.5 |

## What lost

These leave out a run's first six seconds and its last, and had 1,600 to 2,000 orders. One run each.

| | Quotas | Batch | Calls | Orders a second | Quota used |
|---|---|---|---|---|---|
| As it is | Learnt | 3.7 | 13.9 | 49 | 76% |
| A check may take a quarter of a second's quota, in place of an eighth | Learnt | 7.5 | 13.2 | 48 | 72% |
| A third, and the leader hands out only 50 ms ahead | Learnt | 7.8 | 13.9 | 45 | 70% |
| As it is | Stated | 5.6 | 12.9 | 55.5 | 82% |
| A quarter | Stated | 8.8 | 12.6 | 49 | 71% |
| A fifth, and an endpoint of up to 250 ms is among a check's two | Stated | 9.1 | 12.3 | 54 | 78% |
| That, and an executor that waits saves up a whole check's credit | Stated | 7.4 | 12.6 | 55 | 80% |

Larger batches save up to 0.7 calls and gain no rate. They make the farthest endpoint too slow to be chosen, and larger lumps are refused more often. I had guessed that an executor wastes the third endpoint's credit while it repays the other two. Letting it save up changed nothing here, but [did later](bug-770-where-a-quota-went.md), beside other changes.

The heads stay. [Every cheaper question](cost-of-a-check.md#heights) has signed orders on a false condition.

## Where the rest goes

With views and limits, before these changes, the same steady part ran at 3.7 calls and 186 orders a second, which is 86% of what the quotas allow. The whole run of 3,000 had 5.0 calls and 68%, so that miss is all in its first seconds.
With direct conditions those seconds refuse thousands of calls and land a third of the usual orders. After them about a fifth of the quotas goes unused, and blocks' receipts take 15%.

A trigger that is already true waited 1.34 times as long as a precondition at the median, in one run of `r5-trigger`, against 1.2 to 1.5 in version 7 and a target of 1.1. Base's blocks are so quick that [bug 511](bug-511-a-true-trigger-is-late.md) cost little there.
What remains is the follower's own round trip. Only a check that fires its order itself would save that.
