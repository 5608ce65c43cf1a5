# Bug 571: lines still outlast 60 s at ten calls a second

**Found** while fixing [bug 477](bug-477-small-quota-never-learnt.md), of which it is the rest. Version 7 has it too. **Open,** and no fix was tried.

**How it shows.** Four lanes hold six shunned calls each, and three endpoints fall to 10 calls a second. On real processes the lines clear in 47 s in the best case. On fast blocks they took 64 s. With the quota stated, they were still open after 102 s, as in version 7. In the simulation, with 250 ms blocks and a learnt quota, 14 of the 24 nonces are mined after 60 s.

**It is not arithmetic.** No-ops are due after 25 to 40 s. In the 20 s that are then left, the endpoints take 600 calls, and 24 no-ops need 24 sends. With the quota stated, the same simulation clears the lines in 44 s. So the quota can carry them.

**Where to look.** In the stated run on real processes, the budgets were often cut to 6 or 8 calls a second, so the providers still refused calls. The last calls of two lines were first signed only after 53 and 76 s, and so began their own wait late. Neither is traced.

**At 25 calls a second.** Sixteen lanes of stuck carriers on 12 s blocks are late in about one run in a hundred: one of 146 seeds with the first guard alone, at 70 s. Every executor is then in debt for sends, and a new no-op waited 13 s for its turn.
The sample of mixes drew such a run, at 67.5 s, once it had the second guard. So it keeps the first for that mix, and `TestOpenBug571SixteenLinesAreClearedInTimeAt25CallsASecond` searches both.

**Test.** `TestOpenBug571LinesAreClearedInTimeAtTenCallsASecond`. It shows the learnt case only.
