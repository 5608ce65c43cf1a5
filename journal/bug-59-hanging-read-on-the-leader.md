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

**Cost.** The shard is out for about a second.

## A read that hangs in a listing

That holds only the saver's lock, so listings, events and checkpoints stopped while the leader went on. A hung read cannot be told from a long checkpoint, and need not be: a hand-over is harmless, and only goes to a voter that is better off.
So any use of the disk that has lasted 10 s is now a handicap. The store reports itself as one that nobody reaches, which builds of version 4 understand.

`TestALeaderWhoseListingHangsHasCauseToHandOver` was the open test. Its store now has an executor and a signer, since without them it had that handicap from the start.
On real processes, with the leader's reads of its state files held for 40 s, listings came back after 12 s. The release had none in 34 s.

**Cost.** Listings wait for about 12 s first.

## The former leader was healthy

An independent tester, a model, showed that the store stays stuck in its read after it has handed over. It still stored entries, which is all that the leader judged it by, so `status` was `healthy`, `/readyz` gave 200 and `/metrics` hung. That is [bug 68](bug-68-false-health.md)'s kind.

A store now reports that its lock has not been free for 5 s, or that its disk hangs. It then shows as down, is no heir and is not ready. `TestAVoterThatAppliesNothingIsNeitherHealthyNorAnHeir` and `TestAStoreWhoseLockIsNeverFreeIsStuckUntilItIs` test new code, and could not be run before it.
In the tester's case `status` named the store, `/readyz` gave 503 and `/metrics` answered.
