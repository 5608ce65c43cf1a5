# No block from before the order

This closes the third case of [bug 223](bug-223-resend-on-one-endpoints-word.md), and [bug 24](bug-24-one-endpoint-believed-alone.md) on chains that make empty blocks.

**The problem.** A client sees a change, and sends an order whose precondition that change has made false. The honest endpoints lag, so the check passes on their block. The one that has the change gives a wrong answer, or hides its block.

**The rule.** A plain order with a condition is signed only on a block that two endpoints have, and that no other had followed when its revision was accepted.

| Option | Verdict |
|---|---|
| Wait for the highest block that any endpoint has shown | It does nothing against a hidden block. Kept for chains whose blocks come on demand, where nothing else can be known. |
| Demand a timestamp over a second after the acceptance, as a failure does | Not built. By arithmetic every such order would wait 1 to 2 s and part of a block, and always miss a block on Ethereum. |
| **Demand that the next block was not yet due at the acceptance** | Chosen. A block stands for `block_time` from its timestamp. Blocks that share a timestamp are counted, so 250 ms blocks cost no whole second. |
| Have the leader hold the order until its cursor has such a block | Not built. Every new order would then wait out a follower's failover, or its lag behind a quota. |

The lane knows the heads anyway, so it gives an early order back without any RPC call. It asks again after the check, which may have rested on an older block than it expected.
The leader offers the order again after a quarter of its age, from 20 to 250 ms. An `exclusive` order keeps its turn meanwhile.
The rule ends `max_head_age` and a second after the acceptance, since no current block is older than that. So one false head delays nothing for longer.

The ledger keeps no time for a revision. The leader remembers those of the last minute or two, and takes any earlier one to be from the start of its term.

## Two faults of the first version

An independent tester, a model, found both on real processes.

- **`min_block` lifted the rule,** since I took it for the newest block that the client had seen. With an older one, 10 of 10 traded. Both floors now hold.
- **Each revision began the wait anew.** A stop that was revised every 500 ms, beside a lag of 1 s, was unsigned after 30 s. An order that has been held now keeps the time that it waited for, until `max_head_age` has passed.
  So a change from just before such a later revision can be hidden. `TestRevisionsThatOutrunTheEndpointsHoldNoOrderForEver` has the case.

## Cost

In the simulation, with 250 ms blocks that begin on the second, twenty orders each took this long until they were signed:

| Two endpoints of three are | Wait |
|---|---|
| Prompt | 6 to 9 ms |
| 1 s behind | 0.83 to 1.08 s |

On real processes the cost is higher, because a timestamp is rounded down. A block that is made 0.7 s into its second is taken to be followed 0.7 s too soon, and orders that come in that time wait for the next.
These are `T1` at 200 orders a second on the small cluster, run in turn on three cores of a machine that was overloaded. Every order has preconditions.

| Build | Ready, p50 | Ready, p99 |
|---|---|---|
| Before | 51, 48, 66 ms | 168, 104, 214 ms |
| After | 88, 112, 80 ms | 489, 1,007, 355 ms |

So in version 7 **the p99 of a new order with a precondition was up to a block,** and the targets of `T1` and `T10` could not be met by such orders. A cascade of resting stops pays nothing, and nor does the guard.

## Dating a block by its arrival

That cost was rounding, not lag. So from version 8 a block is dated by when any endpoint first showed it, on three conditions. Otherwise its timestamp counts, as before.

| Condition | Why |
|---|---|
| It was shown within the span that its timestamp and its place in that second allow, or 50 ms later. | A later sighting proves that every endpoint is late, as in bug 223's case. A trial had no 50 ms, and one run in three took 275 ms. My guess is that its blocks were made at the very end of their spans. |
| Its date is no later than the end of that span. | The bound then holds whatever the executor's clock says. |
| No endpoint, however wrong, has shown a higher block. | See below. A false head can so bring back the old wait, and no more. |

**The bound.** A change from just before an order can be hidden for the quickest endpoint's delay, and never for longer than a block or a second, whichever is less. That takes a second endpoint that lacks the block too.
Endpoints whose delay shows in the timestamps hide nothing, and cost their lag as before.

**My first build brought bug 223 back,** and the simulation passed it. The tester's script traded 10 of 10 in two runs of four. Its change is in an extra block, which comes before `block_time` is up, and the order 200 ms later.
Version 7's rounding had mostly covered for such a block. The wrong endpoint does show it, hence the third condition. The script then traded none in 15 runs.
An early block that nobody shows is hidden for as long as it was early, as the last section says, and the rounding no longer helps with that.

These are `T1` for 10 s, in turn on 32 quiet cores, with new seeds. Every audit was clean. The second row is that first build.

| | p99, ms | p50 | Cores |
|---|---|---|---|
| By timestamp | 88, 320, 615, 634 | 16, 14, 14, 45 | 5.7, 4.7, 4.6, 4.4 |
| By arrival | 27, 25, 30, 33 | 13, 13, 13, 13 | 4.6, 4.6, 4.5, 4.9 |

The first second of each run had a p99 of 44 to 64 ms, and most others 21 to 26. An order that comes just as its block is on its way now naps for 5 ms at first, in place of 20. That was not timed by itself.

`T10` was run in the same way, with the third condition and the profiler on. It is better, and **still misses its 150 ms by far.**

| | p99, ms | Leader's lock held | Requests refused |
|---|---|---|---|
| By timestamp | 12,673, 8,061, 11,794 | 96 to 99% | 7,269, 7,476, 13,753 |
| By arrival | 834, 4,127, 5,355 | 93 to 97% | 0, 2,202, 3,449 |

In the two slower runs the leader's steps took 3.0 and 3.3 s of 10, against 1.8 in the quickest, mostly to hand out, take back and wake orders. I take those for orders that wait for a block, but did not count them.
Lengthening the nap with the number that wait should bound that, and has not been timed. [Scouts](leader-at-30000.md) were built instead. The rest of the profile is flat: applying takes about 3 s, as [before](order-cost.md).

The simulation's blocks all began on the second, where the two rules agree. Each seed now draws a phase. `arrival_test.go` tries three paces at three phases: the old rule fails six of its nine cases for waiting,
and a rule that believes every sighting fails eight of the 27 for hiding a change.

## What is left

- **A change after the acceptance** can be hidden for as long as the endpoints lag. Whatever block a check waits for, the next may hold the change.
- **The rule trusts the clocks and `block_time`.** A chain whose timestamps run ahead, or whose blocks come sooner, can hide a change for that much time.
- **A chain without empty blocks,** as bug 24's page shows.
