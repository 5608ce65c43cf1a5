# Urgent orders when a region is lost at the peak

`R4` kills the leader's third of the nodes, slows the nearest provider to a tenth and replaces four blocks, all at once. Its urgent p99 was 1.7 to 2.3 s, against a target of 1.5.
Every batch, read, send and RPC request was logged. Runs are guarded, each on four cores of a busy machine.

## Where the time went

The slowest orders were those of the lost blocks. They were sent again about a second after the reorg, since the two sound providers were refusing calls by then. Each has 10,000 units a second, and as many saved up. One took 18,000 in that second:

| Spent on | Units | Why | Change |
|---|---|---|---|
| Reads of the guard | 6,000 | Every lane began afresh. Each read was made twice on both providers, since an executor that had timed no request hedged after 25 ms. | A lane keeps what it has learnt. No try is slow before twice its endpoint's round trip. |
| Pending nonces | 2,100 | A new lane repeated its first read every 25 ms. | It waits three round trips. |
| Receipts | 3,500, and up to 9,000 | The blocks behind the fork were read four at a time, and then all again to be confirmed. | They are read at once. They are kept as soon as any endpoint has shown a quota. |

Three more waits stood in the same path.

- The new leader waited 200 ms for a follower that was dead. It now waits 50 ms, since the old follower starts as much afresh as another.
- An undone carrier waited 150 to 200 ms for a recheck that read only its nonce. Its first send by each holder now goes without. One with an enforced condition is still checked.
- The send then went to the slowed provider, for 600 ms.

**The slowed provider cost orders for as long as it lasted.** Half its replies took 30 ms, so it stayed the quickest, and led checks. Both others had agreed after 160 ms, but only the leader's reply has the canary. The hedge came after 390 ms, so the write was stale, and twice that made 2.3 s.
A leader that a seconder has passed is now relieved 50 ms later. An endpoint with two of its last eight reads over `max_check_age` neither leads nor gets sends, and nor does one get sends for 3 s after a refusal.

## What is kept through an election

A lane keeps its verdict on the guard, the price of a storage slot, and how long sends and signatures take. None of that comes from the journal or the leader. Each fact keeps the time at which it is read again, so a new lease believes only what the old one would have believed at that moment.
Another guard in the file ends it, and so does a carrier's check that reverts, as before.

Nonces are not kept. A new leader may have another journal, and comparing them is what finds that.

## What each step gained

Urgent p99 in seconds. The changes within a step were not run apart.

| Seed | Chain | Before | Lanes keep, and hedges wait | All |
|---|---|---|---|---|
| 3560188204 | Base | 2.05 | 2.17 | 1.07 |
| | Arbitrum | 2.08, 2.56 | 1.30 | 1.28 |
| 402917733 | Base | 2.26 | | 1.46 |
| | Arbitrum | 1.66 | | 1.39 |
| 1709442861 | Base | 2.27 | | 1.09 |
| | Arbitrum | 0.83 | | 1.30 |

**Three of four later runs missed.** They had new seeds, and the dearer check that runs each member alone. The last two ran beside the whole test suite.

| Seed | Base: urgent p99, others' | Arbitrum: the same |
|---|---|---|
| 777001 | **1.61**, **15.0** | 1.09, 17.3 |
| 888002 | **1.58**, **16.4** | **1.82**, 17.3 |

In those three, the slowest urgent orders were caught by the reorg, and landed 0.7 to 1.1 s after it. The others on Base had taken 12.0 to 12.2 s. With that check, two providers' gas carries about 880 orders a second.

The urgent figure turns on which carriers the reorg drops, so one pair of runs says little. Each fault by itself, with all the changes above, in one run on Base:

| Fault | Urgent p99 | Slowest |
|---|---|---|
| The leader's region | 0.70 | 1.30 |
| A third of the executors, with their carriers in flight | 0.70 | 0.83 |
| The brown-out | 0.84 | 0.90 |
| The reorg | 0.92 | 1.28 |

## Plain orders still miss

With 11,279 plain orders on Base, the urgent p99 was 2.6 s after the changes above. With 6,000 the faults come 2.5 s into the burst, while the quotas are still being learnt. That is the harder case, and the log showed four more causes.

| Cause | Change |
|---|---|
| A check was left to two endpoints, and waited 250 ms for one that was refusing calls. | A refusal brings in the third at once. |
| The question of which block is served waited out `max_check_age` for the slowed provider. | It is not awaited once two have answered. Its silence can only raise the answer. |
| Each election took a tenth off the learnt limits. | It no longer does. |
| The slowed provider's quota set the size of every batch, to one order. | The two largest quotas do. |

With the first three, that case had an urgent p99 of 4.9 s, and 20.3 calls an order. With all four it had 3.6 s and 17.7. Each is one run.
Twelve urgent plain orders a second take about half of what two providers give. While undone calls are checked again they [get a quarter](finish-first.md), so they queue. I left that order of service alone.

## The floor

An urgent order lands after about 0.5 s. Four blocks are 0.8 s on Base and 1 s on Arbitrum, so the oldest that a reorg drops has used 1.3 to 1.5 s before anyone can know. **Some runs will still miss.**
Only the ledger reopens a slot. A lane sees the fork about 0.4 s sooner, but a new lease does not have the mined transactions, and does not know what else was undone.

On Ethereum the four blocks hold the whole cascade so far. Its first urgent orders are 24 s old by then, so the target of two blocks cannot be met, and nor can that on gaps. One run had a p99 of 35 s.
It also showed a fault. Once the reserved lane's 16 slots were full, urgent orders went to every other lane in turn. Each raised the tip of the backlog ahead of it, until all paid the same.
They now share one more lane, and a lane whose slow slot a reorg has reopened no longer counts as clear. That run then had 33 s, all of it in the lost blocks.
