# Bug 257: after a final block's reorg, one order halted every chain for good

**Found by** an independent tester, a model, with a script and in a random run.

**How it showed.** An order had a void plain try, and then a guarded one on the same lane. A new fork ran the plain one. All three chains halted for an illegal change, again after each of 30 resumptions. The idle shard wrote 378 log entries a second.

**Cause.** `confirmBy` knew only plain tries, and left the guarded try's seat in place, so `checkTransition` rightly refused it. Two more faults made that fatal. A refusal halted the whole shard. And `settle` tried the same change again in every entry.

**Fix,** from version 7. `confirmBy` takes any mix of tries, as [bug 230](bug-230-failed-though-a-try-ran.md) describes. A change that is refused while a lane signs or settles halts only that lane, and is tried again only when the lane is resumed. One that is refused while a block is followed halts only that chain. A shard that is caught in this halt at version 6 gets out by the upgrade.

**Tests.** `TestAnOrderIsConfirmedByWhicheverTryANewForkRuns`, `TestTheUpgradeEndsTheHaltOfAPlainTryBesideAGuardedOne` and `TestAnIllegalChangeHaltsOnlyItsLaneUntilThatIsResumed`.

**Rerun.** On real processes nothing halts after the first resumption. The order is `confirmed`, and so are urgent orders on all three chains. The new fork mines both of its tries before Kestrel sees it, so both run, as the guarantees allow for two routes. Its `tries` say so.

**Why no judge saw it.** No test drew a change of route and a fork of a final block together. `TestEveryOrderEndsAsTheLastForkHasIt` does, and fails on any halt.

**Cost.** None.

**What was left.** A refusal in a timer, a recovery or a client's request still halts the shard, since timers and recoveries serve every chain in one queue. A refused step keeps the changes that it had made to *other* orders. Undoing those would need a copy of every index for each step.
An operator cannot make a lane skip the slot that is refused. Its groups would take that slot for void, and an `oco` sibling could run beside its success.
