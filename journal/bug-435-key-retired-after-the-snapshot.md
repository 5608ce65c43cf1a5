# Bug 435: keys traded twice after a rollback to before their signing key was retired

**Found by** an independent tester, a model.

**How it showed.** After a snapshot, one key traded ten orders and was then deleted from the configuration. Every disk went back. No recovery began, and all ten traded again when they were repeated.

**Cause.** The follower leaves out a key that has left, since its owner may use it. Only a recovery read it.

**Fix,** from version 7. It is also read until its chain has cleared a restart. Once it has its tombstone, only transactions with the cluster's mark count. Version 6 would take the owner's for a lost history, so there it is part of [bug 376](bug-376-chain-that-had-not-started.md).

**Test.** `TestAKeyThatIsRetiredAfterASnapshotRevealsTheRollback` failed before, on processes.

**Why no judge saw it.** The simulation retires no key, and the test on processes kept its witnesses.

**Cost.** A few more reads after a power cut for each former key. That was wrong: see [bug 473](bug-473-retired-key-slows-a-restart.md).

**Rerun.** The tester's case trades no key twice.
