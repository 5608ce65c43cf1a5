# Bug 866: a subject stayed `crowded` after room had come

An independent tester, a model, found it.

**What happened.** With `--max-runs 5` and 20 due stops, five traded in each round.

**Why.** Only a full shard planned a retry.

**The mend.** The leader asks about one crowded subject for each place that its watch gains, in turn, and every 5 s while the watch has room. That replaces the retry for a full shard.

**Tests.** `TestEachPlaceThatAWatchGainsIsOfferedToACrowdedSubject`.
