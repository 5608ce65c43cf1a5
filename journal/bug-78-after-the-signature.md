# Bug 78: what a check cannot promise after the signature

**Found** earlier, and listed in the manual. **Open.** One part had an attempt, and the others have none that could work.

| Part | Why | Test, expected to fail |
|---|---|---|
| For 60 s a fired stop is bumped without its trigger | Commit b9824eee asks for the trigger before each bump. This test then passes, and in `TestASignedStopHasFired` a wick destroys the stop, [as it once did](independent-check.md). An underpriced stop whose trigger stays false can only be bumped, be ended, or hold its nonce past 60 s. A client that wants it ended can give the trigger as a precondition too. [After a reorg](bug-30-lane-ahead-of-the-store.md) the trigger is now asked for in time. | `TestOpenBug78NoBumpIsSignedOnAFalseTrigger` |
| A signed call can be mined after its condition has turned false | A transaction has no deadline, and any node may keep it. A no-op only competes with it, and the state can change in the very block that mines it. Only the contract can refuse it. | `TestOpenBug78NoCallRunsAfterItsPreconditionHasTurnedFalse` |
| A reverted member of an `oco` set holds the others until it is final | Until then a reorg can let the same transaction succeed, and both would trade. Nothing revokes a signed transaction but a final use of its nonce, and putting the second behind it in one lane does not help, since both then run. | `TestOpenBug78ARevertedAlternativeHoldsNoOther` |

## A slow commit

The leader tests a check's age as its write enters the log, and an entry cannot be taken back. So no rule bounds the age at the commit. But a commit moves no money, and a send does.
A call used to go out on a check of up to a second. It now first goes out within `max_check_age` of the start of a check, or while the checked block is the newest, and is otherwise checked again (`lane/broadcast.go`).

`TestACallFirstGoesOutWithinMaxCheckAgeOfACheck` and `TestACallWhoseCheckGrewOldInASlowCommitIsNotSent` failed first. The second replaces the open test, which asked for the age at the commit, and has a precondition turn false during a slow one.
On real processes, with checks of 350 ms and followers paused for 240 ms, 8 of 10 calls went out 582 to 623 ms after their check began. Now all are checked again, and went out within 124 ms of that.

**Cost.** One more check for a call whose check, signature and commit together outlast `max_check_age`.
