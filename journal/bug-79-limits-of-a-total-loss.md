# Bug 79: what is lost when every disk is

**Partly fixed.** These limits were found earlier, as [backup.md](backup.md), [witnesses.md](witnesses.md), [recovery.md](recovery.md) and [four-of-five.md](four-of-five.md) tell.

**Fixed.** Nothing warned of a cluster with no backup. Now `no_backup` does, unless every store is on loopback, as in `kestrel dev`. `TestADeployedShardWithoutABackupIsWarnedOf` tests the new function. It was not run on real processes.
The cost is that a cluster with no backup is always `degraded`.

**No fix exists for these.**

| Limit | Why |
|---|---|
| A rollback of the stores and of every witness goes unnoticed | Every process then has exactly the state that it once rightly had, and must act as it did then. Only the chain differs, and a lost cancellation leaves no trace there. |
| `store open` beside an old disk can lose a commit | A commit is on three of five. With two away and the third rolled back, no running voter has it. Refusing is the default, and the command is how an operator overrules that. |

**Open, with no time for an attempt.**

| Limit | What a fix would take |
|---|---|
| The last second is lost with every disk | Waiting for the backup before each answer, which makes its target one more voter. |
| A restore cannot see that the newest objects were deleted | Witnesses could give their newest index to `restore`. `TestOpenBug79ARestoreNoticesThatTheNewestObjectsAreGone` shows it. |
| A signer that cannot write its witness file still signs, and a cancellation is answered before that file has it | Waiting for one signer's disk. |
| The fence is finite | A bound on how far a lane may sign past its final nonce. |
| A drill's restore stops production if it reaches the real stores | A restore that takes another cluster ID. |
