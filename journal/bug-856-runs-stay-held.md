# Bug 856: after a large restore, runs stayed held

An independent tester, a model, found it.

**What happened.** Beside 40,000 clients' stops, a watch's runs stayed held after `recover resume` until the slow round, while they showed `armed`.

**Why.** An answer frees a run only once the sweep that ends the recovery has reached it. The leader asked first, and did not take a change of a hold for news.

**The mend.** It asks when a run comes to await its replay.

**What it cost.** One more answer for each run that the sweep reaches late.

**Tests.** `TestARunThatARecoveryFreesLateIsAskedAboutThen`.
