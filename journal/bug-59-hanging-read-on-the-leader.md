# Bug 59: one hanging read on the leader stopped the shard

**Found by** an independent tester, a model.

**How it showed.** Reads of the leader's state files were held up, and an old order was submitted again. Every new order got 504 or 503 for as long as the read hung, with no election.

**Cause.** The leader looked the key up on disk while it held the store's lock, outside any task of the replica. The replica times only its tasks and its writes. With the lock held nothing was proposed, so there were neither, and heartbeats went on.

**Fix.** A watchdog notices when the lock has not been free for 200 ms, and proposes an empty entry. Applying that needs the lock, so the replica's own rule for a stalled task hands the lead over.

| Option | Verdict |
|---|---|
| Move that read out of the lock | It leaves every other way to block there. Bug 101 was one. |
| Have the watchdog hand over by itself | It would need its own limit, its own back-off under overload, and an allowance for a leader that is still loading. |
| Give the replica a task to time | Chosen. It has all three already. |

**Test.** `TestALeaderWhoseLockHangsIsGivenATaskToStallOn`. It tests the new function, so it could not be run before it.

**On real processes.** The tester's case and its control pass.

**Cost.** The shard is out for about a second. A read that hangs in a listing holds only the saver's lock, and still causes no hand-over. That was read in the code, and not run.

**Still open.** `TestOpenBug59ALeaderWhoseListingHangsHasCauseToHandOver` is expected to fail. It holds the saver's lock for a minute, as a listing's read would, and the store gets neither a handicap nor a task to stall on. It runs no replica and no real listing. A fix must tell a hung read from a long checkpoint. There was no time to try that.
