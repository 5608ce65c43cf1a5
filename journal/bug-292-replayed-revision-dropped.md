# Bug 292: a recovery refused a replayed revision, and failed the stop under its old terms

**Found by** an independent tester, a model.

**How it showed.** A guarded stop with an open try expired, and its client renewed it by a revision. A restore lost that revision. Its replay got 409, and the stop ended `expired` at revision 0.

**Cause.** A recovery took any `Failure` of a held order for its end. But for a carried order a revision drops every reason except a cancellation, and the lost history may have had one.

**Fix,** from version 7. `revisionDropsFailure` says that once, for a live revision and a replayed one. An order that nobody has replayed stays held without its failure. If its old revision is replayed later, its deadline, its set and its tries are judged again, and it is checked again.

**Test.** `TestAReplayedRevisionDropsWhatHadStoppedTheKeptOne` and `TestAKeptOrderThatWasStoppingFailsUnlessItWasRevised`.

**Rerun.** On real processes the stop trades at revision 1, whether it is replayed before the fence or after it.

**Why no judge saw it.** `TestARecoveryBlamesNoRevisionForTheCheckOfAnEarlierOne` demanded the refusal. It now demands that the revision runs, as it would with no loss.

**Cost.** Such an order now waits for its client like any other held one.
