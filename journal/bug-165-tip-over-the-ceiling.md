# Bug 165: a least tip between the two ceilings cost sound calls their tries

**Found** by an independent tester, a model, on real processes. **Fixed.**

Since [the 60 s are wall time](wall-clock.md), no-ops clear such lines again. Those tries are not charged, so no order fails. The fix below is version 6's.

**How it showed.** Blocks had room, and miners wanted a tip of 70 gwei for 70 s. Calls could offer 50 gwei, and no-ops 100. All 14 sound calls had no-ops after 42 s, and the next round began. The last release failed all 14.

**Cause.** Only the base fee, or a full block, showed a price over the ceiling. Here each call was left out and its no-op was mined, just as if miners shunned it.

**Fix.** A first try's no-op may pay over `fee_ceiling`, which keeps the 60 s. Behind one that had to, and in any later try, a no-op that only clears the way pays no more than a call may. So it waits as the calls do.
However long the trouble lasts, a lane loses two tries: one as it begins, and one as it ends. A cancellation may still pay up to `noop_fee_ceiling`.

A no-op must outbid its call by a tenth. So raises now leave the last tenth under the ceiling, unless the endpoints or a mined no-op point to it.
A call that has paid the whole ceiling from the start, beside a high base fee, stops the clock while the believed suggestion is higher still.

| Option | Verdict |
|---|---|
| Start the clock again after a no-op that paid over the ceiling | The first mend, and kept. By itself it left a no-op every 25 s in each lane, and whole lines with 12 s blocks. |
| No no-op of the clock ever pays over `fee_ceiling` | Built first. It loses one try, not two, but left open a gap that a no-op could fill, and three tests of the 60 s failed. |
| Stop the clock while endpoints suggest a tip over the ceiling | Not built. They may only echo the no-op, and on a quiet chain a shunned call would hold its nonce for ever. |
| Do not count such a try against `rearm` | Not built. Lanes would go on paying for no-ops, and `rearm` would no longer bound them. |

**A wrong guess.** I took the lane's own tests for enough. The simulation then lost 17 tries on four lanes under a floor 4% over the ceiling: a call that followed the mined no-op's tip still offered its whole cap.

**Tests.** `TestATipOverTheCeilingCostsOnlyTheFirstNonce`, and `TestATipBetweenTheTwoCeilingsEndsNoOrder` in the simulation, for ten minutes.
The simulation's judge of gaps had excused only a base fee over the ceiling. It now also excuses such a tip, but only behind a no-op or in a later try.

**What no sender can tell.** If a call already pays the whole ceiling, a floor within a tenth above it that no endpoint shows looks just like a shunned call.
