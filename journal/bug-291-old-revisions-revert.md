# Bug 291: the lost revert of an earlier revision ended a live stop

**Found by** an independent tester, a model.

**How it showed.** A guarded stop left a slow carrier, and was revised. The old carrier then reverted, which rightly ended nothing. A restore lost all that. The replayed revision got 409, and the stop was `failed` at revision 0.

**Cause.** The recovery held every lost revert against the newest terms, though each mark names its revision. It is the mirror of [bug 229](bug-229-lost-skip-tried-again.md).

**Fix,** from version 7. `lastLostTry` has the live rule: a guarded try of an earlier revision ends no later one. A plain revert still does, since a plain order takes no revision beside an open try.

**Test.** `TestTheLostRevertOfAnEarlierRevisionEndsNoLaterOne`, with a replay during the recovery and one after it.

**Rerun.** On real processes revision 1 confirms.

**Why no judge saw it.** A failure with a true revert behind it passed. No judge compares an end with that of the lost history, so only the ledger's tests hold this rule.

**Cost.** The chain cannot show whether a revision came before the revert or too late. A client that replays one which got no verdict now has it run. One that saw the order fail lists it under `failed`, as before.
