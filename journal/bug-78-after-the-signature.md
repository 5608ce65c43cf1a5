# Bug 78: what a check cannot promise after the signature

**Found** earlier, and listed in the manual. **Open.** I built no attempt, for these reasons.

| Part | Why | Test, expected to fail |
|---|---|---|
| For 60 s a fired stop is bumped without its trigger | Asking for the trigger again is the earlier rule, under which [wicks destroyed stops](independent-check.md): a nonce cannot wait for the price to return. Only an option for each order could serve both wishes. [After a reorg](bug-30-lane-ahead-of-the-store.md) the trigger is now asked for in time. | `TestOpenBug78NoBumpIsSignedOnAFalseTrigger` |
| A signed call can be mined after its condition has turned false | A transaction has no deadline, and any node may keep it. Only the contract can refuse it. | `TestOpenBug78NoCallRunsAfterItsPreconditionHasTurnedFalse` |
| A paused leader can commit a check that has grown too old | Whatever tests the age last, a pause can follow that test. The holder checks again before it sends a call whose check is over a second old. | `TestOpenBug78NoCheckIsOldWhenItsSignatureCommits` |
| A reverted member of an `oco` set holds the others until it is final | Until then a reorg can let the same transaction succeed, and both would trade. | `TestOpenBug78ARevertedAlternativeHoldsNoOther` |
