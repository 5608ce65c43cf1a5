# Bug 906: a carrier got a no-op, though it was not stuck and no member was stopped

**Found by** an independent tester, a model, once, in `TestScenarios/mixed-guarded` on 22 shared cores. Its record was not kept. **Fixed.**

**Not seen again in that scenario.** Its seed passed about 35 runs on three busy cores. Three more failed only because the host starved them, with no such no-op. But two of ten longer runs with other seeds failed with the same words, and both were traced.

| Seed 2930166900, and the other | |
|---|---|
| The fault | Miners wanted 20 times the tip for 4 s, and endpoints suggested half of that. |
| The lane | It was doubling its first carrier's tip, and had reached 17 and 30 million wei, for a floor of 20. |
| The leader | It took that carrier for [too large](halving.md), 2.1 and 2.8 s after it had come to stand first. It gave no-ops to it and to those behind it. |
| The audit | It objects, since they could have paid more. No order lost a try. |

The scenario's own seed draws no such fault. One of its runs did have the leader call a carrier too large, after miners had passed it over by chance for 2.5 s, and a block had already taken it. So the first sighting is likely to be this rule too, but that is not shown.

**Cause.** For 3 s, a size that is too large looks just like a tip that is too low, a send that endpoints drop, or miners that pause. The leader took it for the size at once. The same guess then taught a false limit: with one key, 5 s of empty blocks ended batching for a minute.

## Fix

| Rule | Why |
|---|---|
| The time runs from when the carrier stood first. | It took in the wait behind others. |
| On a chain that has shown no limit, the no-op waits 10 s, and until two blocks have seen the first raise. | The lane's raises and resends mend the other causes meanwhile. The first build counted the 10 s in skipped blocks, which distant endpoints stretched past the lane's own 40 s. |
| It waits only 3 s once the chain has shown one: halves were mined, or a misfit's no-op was mined at once. | That is the evidence that was missing. |
| An order with under 12 s to live, or more on slow blocks, ends the 10 s. If endpoints have raised their suggestion, two blocks must first leave the carrier out at twice that. | [Bug 505's](bug-505-only-small-transactions-are-mined.md) slices expire in 20 s. The first build made them wait for a raise too, and the tester's orders of 10 s all expired. |
| A misfit teaches nothing if blocks leave out its no-op too, for 2 s more than is usual. | That has next to no size. The first build allowed only two blocks, and so learnt no limit behind distant endpoints: every burst took 30 s. An independent tester, a model, found that. |
| A limit that was just learnt clears no lane for two blocks. | A misfit that was only unlucky is mined then, and refutes it. Its own lesson used to give it a no-op first. |
| A carrier counts as mined before when the leader sees a reorg undo it. | A new leader had not seen it mined. |

[Bug 896's](bug-896-a-dropped-call-is-charged.md) fix took a dropped call's skips out of the stores' count, which also hid a carrier that nodes drop for its size. Carriers of several keep them, as `TestASizeIsLearntOfNodesThatAcknowledgeAndDrop` shows.

**What it costs.** On a chain that does have a limit, with every lane blocked and no order in a hurry, the first no-op comes after 10 s and not 3. With 12 s blocks the lane's own no-op comes first, and that one counts against `rearm`. No order ends by it, since a last try rides alone.

**What no sender can mend.** With every lane blocked, nothing else of ours can be mined, so only a raise or a no-op can ask the chain. A trouble that outlasts the wait, which is 3 s for orders about to expire, still gets that no-op, at no cost in tries. If it ends within a few seconds of that no-op, it teaches a limit for 30 s.

| Tried or weighed | Outcome |
|---|---|
| Fourteen other troubles at a carrier's signature: pauses, elections, hung reads and sends, slow nodes, reorgs | None gave an early no-op in the simulation. |
| 10 s for orders in a hurry too | Built. With one key and a limit of one member, 20 s slices expired. |
| Raise to the ceiling within 3 s | Not built. After a pause, a carrier would pay hundreds of times its fee. |
| No early no-op without evidence | Not built. With every lane blocked none can come, and stops would wait 25 s for each halving. |
| Ask for a cheaper transaction of others in those blocks | Not built. The follower leaves bids out of a block that is nearly empty, and an empty one shows nothing. |
| Let the audit ask only for room | Not done. Both judges are now stricter: they require the 3 s too. |

**On real processes,** the scenario's own seed passed 33 runs of 33 with the first build and 30 of 30 with the last, two or three at a time on three to five busy cores. It passed about as often before, so that shows only that nothing broke.
On a chain with a limit, 250 ms blocks and endpoints 300 ms away, a first burst took 21 s where it had taken 14, and later ones under a second. With 1 s blocks and one key, the tester's last order of 20 s was mined after 19 s, where the release took 16.

**Not mended.** Checks that are late three times still [split a carrier](racy-tests.md#late-checks-cost-sharing) down to single members. That is how a slow member is found.

**Tests.** `TestACarrierThatOnlyTipsTooLittleGetsNoEarlyNoop`, `TestACarrierInAHurryIsRaisedBeforeItIsCalledTooLarge`, `TestABriefTroubleCostsNoCarrierANoop`, `TestATroubleThatKeepsOutTheNoopTooTeachesNoSize` and `TestANewLeaderKnowsThatAReorgHasUndoneACarrier` each fail without the fix. `TestASizeIsLearntForOrdersThatDoNotExpire`, `TestOrdersWithLittleTimeWaitForNoRaise` and `TestASizeIsLearntBehindDistantEndpoints` bound the cost.
