# Bug 15: an old executor got into a raised shard

**Found by** an independent tester, a model.

**How it showed.** An executor missed an upgrade, and was refused. A store was then emptied, and later led. The old executor held 4 of 12 lanes and followed a chain, whose stops did not fire.

**Cause.** A peer's version was compared with the ledger's once, as it connected. An empty ledger is at the oldest version.

**Fix.** The rule is now that a store keeps no connection older than its ledger. `dropOutdated` applies it wherever either side changes: when a peer joins, when an entry raises
the version, and after a snapshot. The peer dials again and is told why. Checking only when a store begins to lead would have missed a peer that joins just as a leader applies the raise.

**Test.** `TestAnOldBuildIsDroppedHoweverAStoreLearnsTheVersion`. All three of its cases fail without the fix.

**On real processes.** The tester's case and its control, with a build of version 3 and the script's expected version changed from 4 to 5: the old executor holds no lane, and 120 of 120 orders confirm.

**Cost.** Two comparisons for each entry.
