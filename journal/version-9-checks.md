# How version 9's fixes were checked

**The problem.** Half of version 8's fixes had added a bug. So each family of fixes was given to an independent tester, a model, who ran it on real processes. The mends of their finds went to further testers.

**What that showed.** All eight of those testers found bugs, and most were new with a fix. The worst were a lift that cancelled a stop that it should have spared (964), and a block of 50 logs that stopped a watch (873). Others were a run that was signed on changed terms (864), and trades that stood twice in the archive (948). None saw a key trade twice.
Second and third mends had faults too: see 846, 964, 983 and 997. Each was a remembered flag or a timer that had been added for one case.

## Not tried by any tester

- The last mends of 860, 901, 964 and 983, and the fixes of 949 and 972.
- The fixes of 945 and 971, and the mend of 846 for two reorgs. Those were only read, or run with their first script.
- The last mend of 1017. Those of 1130 and 1134 were only read, or run with their first script.
- Most fixes beside a finality of minutes.

## Not run

- Clusters of mixed builds ran only for watches, lifts, blocked stops, the backup, the ordinary upgrade and the soaks.
- The tests have not run on two cores.

## The judges

[A second reader](judges-read-for-version-9.md) has held each loosened judge and test against the manual.

## The work on speed

Four more testers tried its shortcuts, for 20 to 30 minutes each. They found bugs 1000 to 1002 and 1030, a fix of 1022 that refused submits, and two slowdowns. All came with the shortcuts, and were mended or undone. A third slowdown, behind providers with little credit, is among the leads. Twelve rolling upgrades behind quotas lost no order. No tester saw an order lost or traded twice.
Nobody tried a rollup's [charge for a carrier's bytes](ends-of-blocks.md), or the fix of 1002.

## The older bugs

Three more testers had about 45 minutes each on the code after the work on speed.

| Part | What held | What they found |
|---|---|---|
| A record against the promises | 150,385 orders through 2,270 faults, with quotas, partitions and two minutes of finality. None was lost or ran twice. It left out restores, watches, the archive, the treasury and 12 s blocks. | A resting order escaped a lift and traded again (1006). Also 1012 and 1013. |
| Watches on Aave and Morpho, and at 500,000 subjects | 728 liquidations through 59 reorgs, with no version traded twice | Owed subjects that never traded, or only after finality (1130 to 1132, and 1134) |
| The clients and webhooks across restores, and the limits | 12,000 keys through 28 losses of history, with no end missed or doubled. The old doubts around a restore did not show. | 1008 to 1011 |

Four others then tried the fixes of those finds and of the older known bugs. Each found a fault that a fix had brought:

| Fix | What it broke | Now |
|---|---|---|
| 355 and 454 | Sound `exclusive` orders ran out of turn after a reorg, a flicker or an outage. | Mended, and tried again |
| 906, and 896 beside it | Behind a limit on carriers' size, up to 300 of 300 short-lived orders expired. | Mended, and tried again |
| 386 | With 30 s blocks, sound `once` orders failed. | The longest `block_time` is 29 s. |
| 996 and 997 | Guarded stops never traded where an endpoint lacks the override of time. Dear feeds fired later. | Mended |
| 65 | Sound events between two keys that hang were never posted. | Undone |
| 1010 | A cursor kept no place in a shard that had been down. | Mended, and tried again (1014) |

The last of them also made a cancelled step trade, in three ways (1015 to 1017). A fifth tried the remaining fixes, and found 1017's and 1160's incomplete.

## Leads

None of these was shown twice, or traced.

- A leader still resigns now and then with no fault: once in nine [large firings](firing.md), and once in 19 [roomy cascades](three-regions.md) on a starved host. Bugs 1020 to 1022 are the causes that were traced.
- When the leader's region is lost, urgent orders that fall due just then wait 2.8 to 3.6 s, of which the election is 0.5. The backup was once 7 s behind.
- In two single runs on nodes that queue their calls, a guarded cascade was a quarter slower than before the work on speed. In another, 4,000 triggers took 3.1 s to fire beside a hanging endpoint, against 0.75.
- Behind providers that save up only 0.1 s of credit, a plain backlog was signed a fifth slower than before [one credit for all](plain-batches.md), in three noisy pairs. A batch takes 0.2 s of a limit. With 0.2 or 10 s of credit it was no slower.
- With new executors and version 8's stores, a guarded load had up to two thirds of a quota refused for tens of seconds, in two runs of three. Its orders were no slower.
- A backlog stays slow for a while after its provider's quota is lifted.
- A check that is given up teaches nothing about its slow endpoint.
- In about one run of twelve, a tester's script for bug 223 sees an order trade after its precondition turned false. Its bump was checked before the change, and sent to an endpoint that was 600 ms slow. That fits a race in the script, whose pool is emptied after 800 ms.
- While a new leader reviews its queue, `max_queued` counts only what it has reached. Each change of a suspension starts that review again.
- In one of four rolling upgrades under heavy faults, a sound call failed as `unincludable` after 28 s. It was signed just as the version was raised, and its record was not kept.
- With stuck stops and a failover every 3 s, one run's lane seemed blocked for 80 s. It kept no trace, and three more took 48 to 54 s.
- Since [bug 993's](bug-993-distant-endpoints-and-sources.md) fix, urgent orders with a source once waited 3.4 s at the median behind distant endpoints. Four like runs gave about 1.1 s.
- On Arbitrum, four calls were signed before a restarted lane knew the price of a mark's data, with 3,000 gas less. A tight `gas_limit` might then run out.
- A guarded order is signed without [the test of its price](bug-996-a-carriers-price-that-does-not-last.md) if the endpoints cannot answer that in time. That befell 12 of 50 at 100 ms, where their updates passed the node's cap on gas.
- Behind a gateway that hangs on large calls, a burst waits 6.6 s each time that it meets that limit, and once waited 13 s.
- Three late checks still split a carrier into single members.
- In a full shard, a large watch's closed subject can be forgotten before its closing is final, and does not count as `dropped`. That count also overstated 20,000 missing subjects as 38,020.
- On 12 s blocks, a new holder that sees two missed slots may take the pace for 24 s, and give a call only one block.
- An `exclusive` order that waits, and whose call hangs, may hold up the other cross-checks of the first lane.
- One story gave 7.1 s to a suspension that covered 4.7 s of its wait. That may be [bug 1161](bug-1161-a-cut-story-keeps-a-later-cause.md).
- `webhook_late` once called a receiver slow that was answering 500. Node warns of too many listeners during a provider's replay.
- Lanes show `chain_unreachable` when one relay is down and the other only rations.
- A top-up of one wei, on a nonce that was signed in vain, may leave the larger amount counted against the cap.
- Two backups of one shard, on a bucket that lists late, can take one number for their series.
- In a fuzz of the archive's days, a `watch add` after a `watch remove` was refused. The new check of risks probably meant that.
