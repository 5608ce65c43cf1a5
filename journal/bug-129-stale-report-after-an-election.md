# Bug 129: a new leader took a silent store's last report for a fresh one

**Found by** an independent tester, a model, who saw `config_differs` name stores that had been replaced.

**How it showed.** A store was stopped, and the configuration then changed. Nine seconds later the leader was killed, and `status` warned that the stopped store's file differed. That file also had a vote on which configuration prevails, for 5 s after each election.

**Cause.** Every store keeps the others' last reports, so that it knows them as soon as it leads. It kept them for ever, and its dispatcher took them all as having just come.

**Fix.** A new leader is given only those that a running one would not have forgotten.

**Test.** `TestANewLeaderGetsNoReportOfAStoreThatHasFallenSilent` came with the fix. On real processes the case above warned before it, and does not now.

**Cost.** None.
