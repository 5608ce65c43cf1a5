# Bug 31: a reorg ran an order without its prerequisite

**Found** earlier, as [after.md](after.md) tells, and kept as a documented limit. An independent tester, a model, showed it on real processes.

**How it showed.** An entry and its exit were both included. A short reorg moved the price and mined both again: the entry reverted and the exit traded. After another kind of reorg both get no-ops,
the entry's call beats its own, and the entry fills while its stop has failed.

**Cause.** The exit was signed once the entry was included. A published call cannot be taken back, so no later care can close this.

**Fix.** From version 5 an order waits until its prerequisite is final. `after_included` brings the earlier rule back for a chain, for venues whose contracts refuse an exit with no position.
The leader puts that setting in the log, as it does the window, so replicas agree on it. A raise or a change of it reviews every dependent. One that is signed goes on.

The wait is a dependency of its own, `Settling`, in which an order has no default deadline. It gets a new hour when the wait ends, by the timer that already serves orders accepted while clocks disagree.
Keeping what was left of the first hour would have needed a new field, for the small gain that an order could not live a little longer. `expires_at` is never moved.

An independent tester, a model, found that the first fix spared only the next order's deadline: the seventh of a line on Ethereum would always expire. `Settling` now passes down a line.
It does not pass to an order with a revision, since only a revision can tie orders in a ring, and a ring would keep itself `Settling` for ever. The same tester showed that no test held version 4 to its old values, and `TestVersion4KnowsNoSettling` now does.

**Tests.** `TestByDefaultAnOrderWaitsUntilItsPrerequisiteIsFinal`, `TestWaitingForFinalityUsesUpNoDefaultDeadline` and `TestARaiseStopsOnlyTheDependentsThatAreUnsigned` failed first.
`TestMinersCannotRunAnOrderWithoutItsPrerequisiteByDefault` tells the tester's story in the simulation. The tests of the earlier rule now turn the setting on, and are otherwise unchanged.
Odd seeds have the setting and even ones do not. Without it, the checker requires a confirmed prerequisite at every first signature.

**On real processes.** In the tester's case the exit is now included only after its entry is final, so the reorg no longer reaches the entry, and both confirm in turn.

**Cost.** A bracket's stop is unarmed until its entry is final: about 13 minutes on Ethereum. With `after_included`, all the earlier cases remain.
