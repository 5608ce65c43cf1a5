# Bug 906: a carrier got a no-op, though it was not stuck and no member was stopped

**Found by** an independent tester, a model, once, in `TestScenarios/mixed-guarded` on 22 shared cores. Its record was not kept. **Narrowed, and still open.**

**Not seen again in that scenario.** Its seed passed about 35 runs on three busy cores. Three more failed only because the host starved them, with no such no-op. But two of ten longer runs with other seeds failed with the same words, and both were traced.

| Seed 2930166900, and the other | |
|---|---|
| The fault | Miners wanted 20 times the tip for 4 s, and endpoints suggested half of that. |
| The lane | It was doubling its first carrier's tip, and had reached 17 and 30 million wei, for a floor of 20. |
| The leader | It took that carrier for [too large](halving.md), 2.1 and 2.8 s after it had come to stand first. It gave no-ops to it and to those behind it. |
| The audit | It objects, since they could have paid more. No order lost a try. |

The scenario's own seed draws no such fault. One of its runs did have the leader call a carrier too large, after miners had passed it over by chance for 2.5 s, and a block had already taken it. So the first sighting is likely to be this rule too, but that is not shown.

**What is mended.** The manual gives blocks 3 s to ignore a carrier. They were counted from its signature, and so took in its wait behind others. They now run from when it stood first. `TestACarriersTimeToBeCalledTooLargeRunsFromWhenItStandsFirst` fails without that.
The simulation's judge now counts only the blocks that came after a node had the carrier. It found nothing more in 1,500 guarded storms.

**What is left.** For 3 s a tip that is too low looks just like a size that is too large.

| Tried | Outcome |
|---|---|
| Fourteen other troubles at a carrier's signature: pauses, elections, hung reads and sends, slow nodes, reorgs | None gave an early no-op in the simulation. |
| Wait until the lane's raises have ended | Not built. From the usual tip to the ceiling is a dozen doublings, and [bug 505's](bug-505-only-small-transactions-are-mined.md) slices expire in 20 s. |
| Ask for a cheaper transaction of others in those blocks | Not built. The follower leaves bids out of a block that is nearly empty, and an empty one shows nothing. |
| Let the audit ask only for room, as the manual does | Not done. It would follow a failing run, and would hide a no-op that a better rule could spare. |

**Left to try.** Give the first carrier's no-op only the least raise, and clear those behind it only if that is mined at once.

**Test.** `TestOpenBug906ACarrierThatOnlyTipsTooLittleGetsNoEarlyNoop`.
