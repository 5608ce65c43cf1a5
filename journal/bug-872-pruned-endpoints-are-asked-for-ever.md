# Bug 872: pruned endpoints were asked 25 times a second for ever

**Found by** an independent tester, a model.

**Cause.** After one block had been refused, the halving began again from the widest range, half a second later.

**Fix.** Only that block is asked for until it is given, after a rest that doubles up to 30 s. An endpoint that is down or rate-limited keeps its half second, since it may be back at any moment. The tester's case now has 1.1 calls a second, nearly all for new blocks.

**Cost.** An endpoint that stops refusing is noticed up to 30 s later. With only one endpoint that has the old logs, their subjects are armed, and `watch_behind` stays.

**Test.** `TestEndpointsThatRefuseOldBlocksAreAskedEverLessOften`.
