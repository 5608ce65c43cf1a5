# Bug 227: an order that had used up `retry_reverts` traded

**Found by** an independent tester, a model, in four records of a loaded cluster and then with a script.

**How it showed.** The nodes lost an order's carrier. Half a second later the order went in a second one, and reverted at its head. With `retry_reverts` at 0 that is its end. But Kestrel signed four more bumps of the first carrier and sent it again, and the order traded 18 blocks later.

**Cause.** Carriers were stopped on an event, and not by a state: only when an order got a new `Failure`. A revert gives it none until it is final. Even then a shared carrier was stopped only for `cancelled` and `superseded`, as if the guard knew of every other reason. It knows only the deadline that the carrier holds.

**The same mistake elsewhere.** A shared carrier also went on for an order that had failed its check, lost its prerequisite, been undone by a postcondition, or passed a deadline that the carrier lacked. And a revert counted only the tries that were *signed* before it, so an old carrier that reverted last left the order a try too many.

**Fix,** from version 7. Every change of a guarded order ends in `restrainCarriers`, which looks at the order as it now stands. If it may not run, each of its unmined carriers gets a no-op. The one exception is an expiry that the carrier itself holds. Reverts count in the order in which they are mined. The raise to version 7 applies the rule to the carriers that are open then.

**Tests.** `TestNoCarrierIsBumpedThatCouldRunABarredOrder` has seven ways to bar an order, each before and after an upgrade. `TestRevertsCountInTheOrderInWhichTheyAreMined` and the simulation's `TestALostCarrierIsNotSentAgainForAnOrderThatMayNotRun` also fail at version 6.

**Rerun.** On real processes the first carrier gets its no-op as soon as the revert is followed. Its call is not sent again, and the order ends `reverted` with no fill. That holds too if the carrier is kept out until the revert is final.

**Why no judge saw it.** The simulation judged a member when it took its seat, and never when its carrier was bumped. `auditCarriersBump` now does.

**Cost.** One no-op for each such carrier. Its other members go in a new one, and are not charged a try. Most have already left it. If a reorg takes the revert back, the no-op stands, and the order goes on in another carrier. A miner that kept the first carrier can still mine it ahead of the no-op.
