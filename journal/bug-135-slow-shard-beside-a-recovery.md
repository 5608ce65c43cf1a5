# Bug 135: beside a recovery, a cancellation by prefix left a slow shard out

**Found by** an independent tester, a model. It came with the fix of [bug 12](bug-12-late-prefix-cancel.md), so the last release did not have it.

**How it showed.** One shard was recovering, and the other took 0.7 s to answer. Both clients said that the orders which the store knows were cancelled. The sound shard's 20 stops were not, and traded.

**Cause.** The position left the slow shard out, and the clients would have asked again. But the executor answered 504 `recovering`, and an error ends their rounds.

**Fix.** A cancellation that leaves a shard out always answers 202. The 504 comes in the round that reaches every shard. So plain clients are mended too, and neither library changed.

**Test.** `TestAShardInRecoveryLeavesNoSlowShardsOrdersLive` failed first.

**On real processes.** With the shard 0.7 s late, paused for 1.2 s, or prompt, no stop traded, with the command or with TypeScript.

**Cost.** While one shard recovers and another is down, the call ends at its deadline with an unknown outcome, where it used to say `recovering` at once.
