# Bug 857: with many watches and a distant leader, the last never traded

An independent tester, a model, found it.

**What happened.** With 40 watches, four blocks a second and 80 ms to the leader, the last watch by name never had its resolver asked.

**Why.** Four reports go in a round trip. The first watches kept the queue full with their progress alone, and no watch resolved anything while it was full.

**The mend.** One report of progress waits at most, and the watches take turns to make it. Each watch's answers have their own bound.

**What it cost.** With 64 watches at that distance, each one's lag is told every 1.3 s and not four times a second.

**Tests.** `TestEveryWatchGetsItsTurnWithADistantLeader`.
