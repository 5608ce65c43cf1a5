# Bug 328: `backup verify` passed a backup that `restore` refused

**Found by** an independent tester, a model.

**How it showed.** The backup stopped, and its target lost the seven newest logs. `verify` exited 0, and `restore` then refused it as damaged.

**Cause.** A target cannot show that its newest objects are gone. `restore` learns that from the signers and executors, by listening in a stopped store's place. `verify` asked nobody, and did not say so.

**Fix.** `verify` asks the shard's leader what those witnesses are told, before it lists the target. Both commands then judge the answer with one function. If it gets none, as from a store of version 6 or without the operator's certificate, it says what it cannot see.

**Test.** `TestVerifyNoticesThatTheNewestObjectsAreGone`. In the tester's case both commands now exit 1, and in its control both exit 0.

The test's first set-up was wrong. It killed the backup at its third log, which may not yet be reported, while the base often covers the first two. Deleting the logs then lost nothing that any store had heard of, in 4 of 24 runs on two busy cores. It now waits until a log past the base has been reported, and asserts the same.

**Why no judge saw it.** The test that compares the two commands damaged an object, and deleted none.

**Cost.** One request for each shard, or 1.5 s if its stores are down. The leader's overview has one more field, which older builds ignore.
