# Bug 415: a guarded stop traded at a price that it had been moved from

**Found by** a developer, a model, who [held the manual's pages against each other](promises-settled.md).

**How it showed.** A stop at 2,400 left a stuck carrier, and rested again. A revision moved it to 2,000, and was accepted. Kestrel bumped the old carrier five more times, and the stop traded at 2,300, as revision 0.

**Cause.** The ledger stopped a carrier only for an order that may not run at all. The guard cannot know of a revision.

**Fix,** from version 7. `restrainCarriers` also stops each unmined carrier of a replaced revision, as after a cancellation. On real processes the stop now goes on resting at revision 1, and the carrier's other member confirms.

The old carrier can still beat its no-op, and a reorg can bring back one that skipped the order. No sender can prevent that.
I did not refuse such revisions as `too_late`. The old try could run all the same, and a trailing stop could not be moved for a whole finality after each skip.

**Test.** `TestALostCarrierIsNotSentAgainForAnOrderThatMayNotRun/after_its_revision`, which failed first. The simulation now refuses any bump for a replaced revision. It and the audit accept a revision as the cause of a later no-op (`TestOnlyARevisionBeforeItExplainsACarriersNoop`).
A tester's load of random revisions under faults passed, with 2,570 orders.

**Cost.** One no-op, sooner than the clock would have given it. Members that had not left that carrier lose a try that does not count.

**Why no judge saw it.** The guard's page said that a revision stops no open try, and the judges followed that page.
