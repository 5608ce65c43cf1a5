# How version 9's fixes were checked

**The problem.** Half of version 8's fixes had added a bug. So each family of fixes was given to an independent tester, a model, who ran it on real processes. The mends of their finds went to further testers.

**What that showed.** All eight of those testers found bugs, and most were new with a fix. The worst were a lift that cancelled a stop that it should have spared (964), and a block of 50 logs that stopped a watch (873). Others were a run that was signed on changed terms (864), and trades that stood twice in the archive (948). None saw a key trade twice.
Second and third mends had faults too: see 846, 964, 983 and 997. Each was a remembered flag or a timer that had been added for one case.

## Not tried by any tester

- The last mends of 860, 901, 964 and 983, and the fixes of 949 and 972.
- The fixes of 945 and 971, and the mend of 846 for two reorgs. Those were only read, or run with their first script.
- Most fixes beside a finality of minutes.

## Not run

- **No soak has run** since [bug 778's](bug-778-disputed-noops-of-stops.md) judges were changed.
- Clusters of mixed builds ran only for watches, lifts, blocked stops, the backup and the ordinary upgrade.

## The judges

[A second reader](judges-read-for-version-9.md) has held each loosened judge and test against the manual.

## The work on speed

Four more testers tried its shortcuts, for 20 to 30 minutes each. They found bugs 1000 to 1002 and 1030, a fix of 1022 that refused submits, and two slowdowns. All came with the shortcuts, and were mended or undone. A third slowdown, behind providers with little credit, is among the leads. Twelve rolling upgrades behind quotas lost no order. No tester saw an order lost or traded twice.
Nobody tried a rollup's [charge for a carrier's bytes](ends-of-blocks.md), or the fix of 1002.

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
- An order with no trigger that rests for the whole of a short suspension may look as if it had never been due.
- Lanes show `chain_unreachable` when one relay is down and the other only rations.
- A top-up of one wei, on a nonce that was signed in vain, may leave the larger amount counted against the cap.
- Two backups of one shard, on a bucket that lists late, can take one number for their series.
- In a fuzz of the archive's days, a `watch add` after a `watch remove` was refused. The new check of risks probably meant that.
