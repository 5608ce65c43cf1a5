# Bug 972: a watch that was removed and added again repeated trades

A developer, a model, found it by reading, and another showed it on real processes.

**What happened.** Five subjects had traded, and the venue still owed them. Their watch was removed, and added again with a resolver that numbers versions otherwise. It was saved with no word, and all five traded again. That was so whether the resolver answered at once, or only after its gas was raised. With the same versions nothing traded twice, since a version's set outlasts its watch.

**Why.** The examination took the mark of having traded from a subject's record, and a removal deletes those.

**The mend.** For a name with no watch, the runs stand for the record. A new version for a subject whose last run traded is [a risk that must be named](changes-that-repeat-or-skip.md). An unresolved subject that has had a run needs both risks named.

**What it cost.** A subject that truly opened again while the watch was gone looks like a repeat, since the old definition cannot be asked. Only the 20 newest subjects are examined, and the first 10,000 runs of each.

**Tests.** `TestAPreviewOfANameThatComesBackSeesNewVersionsForSubjectsWhoseLastRunTraded`, `TestANameThatComesBackWithNewVersionsAtTheSameContractWouldRepeat` and `TestANameThatComesBackWithAnUnresolvedSubjectHasBothRisksIfThatHadRuns`.
