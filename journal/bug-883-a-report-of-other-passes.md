# Bug 883: `suspend report` listed an earlier suspension's passes, and closed subjects' runs

**Found by** two independent testers, both models. **Fixed.**

**How it showed.** Stops that had passed under a released suspension were in the next one's report, while its counts had none. A run whose subject had closed was said to have gone.

**Cause.** The Go client made the report by a rule of its own, which could not tell how old a pass was. A run was rehearsed without its resolver's word.

**Fix.** `GET /v1/orders?suspension=NAME` chooses the orders, by the function that the counts and the lift use. A run is rehearsed only while its subject arms it, and its pass counts only on a fresh answer.

**Cost.** Each page of a report reads every shard's overview. The new command's report needs an executor of the new build.

**Tests.** `TestAReportHasNoPassFromAnEarlierSuspension`, `TestTheRunOfAClosedSubjectWouldNotHaveGone`.
