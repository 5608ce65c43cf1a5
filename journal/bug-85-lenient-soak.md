# Bug 85: the soak's judge excused failures that it had found

**Found** by models that read the checks against the promises. **Fixed.** Several soaks failed, the judge was changed, and the same record was judged again ([soak.md](soak.md)).

**Fixed: two excuses are deleted.**

- A stop that a wick cancelled during the upgrade passed, on any executor. The release that did so is no longer the one that a soak upgrades from: a40bbd0 keeps a fired stop at either of its versions.
- A sound call behind shunned ones could be given up after 48 s. Kestrel no longer does that ([bug 33](bug-33-no-trial-of-its-own.md)).

`TestTheJudgeFindsEachPlantedViolationAndNothingElse` plants both, and failed on both before the change.

**Fixed: an idle drain.** No rule asked that an unsigned order is ever signed before the run's last minutes. Now `left_waiting` in `waits.go` gives an order that nothing holds back 60 s,
during trading and after it. It counts blocks that have room and no blocking fault. On the full chain, whose queue may rightly be long, it counted only those that hold none of our orders.
`TestTheJudgeNoticesAnIdleDrain` plants a wait on each side of the limit. Its first case was this bug's open test, which the old judge passed.

A soak of 4 minutes at 150 orders/s, from a40bbd0 through an upgrade and a restore, passed both judges. Its record also passes the new rule, which was written while it ran: the longest such wait was 1.3 s.
So light a load builds no long queue, and says little of how the rule fares at 3,000 orders/s.

**Fixed: a whole soak has passed** its judge as that stood when the run began: [30 minutes at 3,000 orders/s](soak.md#version-5-at-7da51b63).

**Fixed: a trickle, and `after`.** One order in each block of the full chain was enough. Now the part of Kestrel's quarter of the target that it leaves unused counts as waiting, and `TestTheJudgeNoticesATrickleOnTheFullChain` takes over the open test.
An order with `after` that is made after the upgrade must also wait for its prerequisite's finality. A soak of 5 minutes at 1,000 orders/s passed both rules, with 3,851 such orders. So has [one of 30 minutes](soak.md#version-5-at-359bf631).

**Fixed: a drain at a quarter of the target.** The manual promises whole blocks until Kestrel's own gas has lifted the fee `max_fee_lift` times. The judge now keeps its own upper bound of that gas, and counts what Kestrel leaves of the budget that follows.
`TestTheJudgeNoticesATrickleOnTheFullChain` takes over the open test, and also plants a drain at the whole target and one at a fee that others have lifted.
The record of a soak of 30 minutes at c2377487 was judged by both rules: its longest wait on the full chain counts as 12 s by the old one and 22 s by the new, where the limit is 60. No other record was at hand.

**Fixed: a flood past the ceiling.** A fee past the ceiling excused every wait, even if Kestrel had caused it. Now `past_the_ceiling` in `ceiling.go` looks at each block that takes the fee past.
It adds up the gas of orders that are not urgent and have no expiry, and objects if that is more than lifts the fee to 96% of the ceiling, with a target and one block to spare.
It must be too much from every block of the minute before the last signature, since the leader may hear of blocks late, and others may lift the fee after an order is signed.

Two simpler rules were dropped on paper. Blaming any block that our gas took past the ceiling blames orders that were signed before a spike. Replaying the fee with our gas alone misses a flood beside a steady crowd, which fills the target for it.

The judge also asked for only a quarter of the target from half the ceiling on. It now asks for whole blocks up to about 91%, and less from there to 96%.
`TestTheJudgeNoticesAFloodThatLiftsTheFeePastTheCeiling` takes over the open test, and `TestAFloodIsJudgedByTheFeeAtWhichItWasSigned` plants a spike on each side of a signature.
A soak of 3 minutes at 150 orders/s broke neither rule, but so light a load comes nowhere near the ceiling.

**A false alarm of an older rule.** That soak failed `wrong_rearm` 17 times. A cancelled order whose try ends during a recovery waits for that to end, since it may have run in the lost history. The judge took the wait for another try.
It now allows that only for a replayed order which then fails for the same reason, with no call signed since. The audit already allowed it. The same record passes with that change, which is no new soak.
`TestACancelledOrderOutlastsItsTryOnlyToWaitForARecovery` plants both sides.

## What is left

- **Not tried.** The soak has one shard, no 12 s blocks and no pools, and rests its load during the recovery.
