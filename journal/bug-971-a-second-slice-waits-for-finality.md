# Bug 971: a subject's second slice waited for the first one's finality

An independent tester, a model, found it. Version 8 has it too.

**What happened.** A subject's first slice had traded. The next had no trigger, and its precondition was false for 3 s. It traded 50 blocks after that was true again, when the first was final, and showed `armed` meanwhile.

**Why.** An exclusive order that fails its check behind one that is not final is checked no more, and ends once that one is final. The watch saw an open run on the right terms, and did nothing.

**The mend.** The leader asks about the subject when its run is so doomed. From version 9 the answer revises the run, which has it checked afresh. That counts as a failure, so the subject is `cooling` from the second, as it would be with nothing ahead of it. The tester's case trades after 2 blocks.

**What it cost.** A resolver's call, a revision and a check for each such failure.

**Tests.** `TestARunThatFailsItsCheckBehindAnUnfinalTradeGoesAgainAndIsPaced` and `TestADoomedRunsSubjectIsAskedAbout`.
