# Bug 78: what a check cannot promise after the signature

**Found** earlier, and listed in the manual. **Open.** One part had an attempt, and the others have none that could work.

| Part | Why | Test, expected to fail |
|---|---|---|
| For 60 s a fired stop is bumped without its trigger | Commit b9824eee asks for the trigger before each bump. This test then passes, and in `TestASignedStopHasFired` a wick destroys the stop, [as it once did](independent-check.md). An underpriced stop whose trigger stays false can only be bumped, be ended, or hold its nonce past 60 s. A client that wants it ended can give the trigger as a precondition too. [After a reorg](bug-30-lane-ahead-of-the-store.md) the trigger is now asked for in time. | `TestOpenBug78NoBumpIsSignedOnAFalseTrigger` |
| A signed call can be mined after its condition has turned false | A transaction has no deadline, and any node may keep it. A no-op only competes with it, and the state can change in the very block that mines it. Only the contract can refuse it. | `TestOpenBug78NoCallRunsAfterItsPreconditionHasTurnedFalse` |
| A paused leader can commit a check that has grown too old | An entry commits when a majority has stored it, and the leader cannot take it back once it is sent. So a pause can follow whatever tests the age last, and a second entry to confirm the first has the same flaw. The holder checks again before it sends a call whose check is over a second old. | `TestOpenBug78NoCheckIsOldWhenItsSignatureCommits` |
| A reverted member of an `oco` set holds the others until it is final | Until then a reorg can let the same transaction succeed, and both would trade. Nothing revokes a signed transaction but a final use of its nonce, and putting the second behind it in one lane does not help, since both then run. | `TestOpenBug78ARevertedAlternativeHoldsNoOther` |
