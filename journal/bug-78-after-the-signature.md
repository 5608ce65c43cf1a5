# Bug 78: what a check cannot promise after the signature

**Found** earlier, and listed in the manual. **Partly fixed.**

## A slow commit

The leader tests a check's age as its write enters the log, and an entry cannot be taken back. So no rule bounds the age at the commit. But a commit moves no money, and a send does.
A call used to go out on a check of up to a second. It now first goes out within `max_check_age` of the start of a check, or while the checked block is the newest, and is otherwise checked again (`lane/broadcast.go`).

`TestACallFirstGoesOutWithinMaxCheckAgeOfACheck` and `TestACallWhoseCheckGrewOldInASlowCommitIsNotSent` failed first. The second replaces the open test, which asked for the age at the commit, and has a precondition turn false during a slow one.
On real processes, with checks of 350 ms and followers paused for 240 ms, 8 of 10 calls went out 582 to 623 ms after their check began. Now all are checked again, and went out within 124 ms of that.

**Cost.** One more check for a call whose check, signature and commit together outlast `max_check_age`.

## Attempts at a fired stop's trigger

For 60 s a fired stop is bumped or sent again without its trigger. Commit b9824eee asked for it before each bump, and a wick then destroyed the stop.
I tried two more rules, each one line in `HasFired`, on real processes. A wick fires 100 stops and passes, and no block takes them meanwhile.

| The trigger is asked for | Pools keep the calls | Pools lose them |
|---|---|---|
| Not for 60 s, as today | 100 trade | 100 trade |
| Before every bump and resend | 100 trade | **100 are lost,** as `unincludable` |
| For the first 15 s, and then not | 100 trade | 100 trade, but cannot go out for those 15 s |

The first column shows that no such rule stops the trade, since the first signature is enough. The strict rule only makes a trader's stop depend on whether a pool or a fee happened to keep its call.

## What is left

| Part | | Test, expected to fail |
|---|---|---|
| For 60 s a fired stop is bumped without its trigger | **Tried and failed,** as above. A stop that needs a bump while its trigger is false can only be bumped, be ended, or hold its nonce past 60 s. A client that wants it ended can give the trigger as a precondition too. | `TestOpenBug78NoBumpIsSignedOnAFalseTrigger` |
| A signed call can be mined after its condition has turned false | **No fix is possible.** A transaction has no deadline, and any node may keep it. A no-op only competes with it, and the state can change in the very block that mines it. Only the contract can refuse it. | `TestOpenBug78NoCallRunsAfterItsPreconditionHasTurnedFalse` |
| A reverted member of an `oco` set holds the others until it is final | **No fix is possible.** Until then a reorg can let the same transaction succeed, and both would trade. Nothing revokes a signed transaction but a final use of its nonce, and putting the second behind it in one lane does not help, since both then run. | `TestOpenBug78ARevertedAlternativeHoldsNoOther` |

## From version 6

What is left limits any sender, and stands in the [guarantees](../docs/guarantees.md#what-no-sender-can-do).

- `TestOpenBug78NoBumpIsSignedOnAFalseTrigger` became `TestAFiredStopIsBumpedThroughAWick`, which asks for what is stated.
- `TestOpenBug78NoCallRunsAfterItsPreconditionHasTurnedFalse` became `TestACallThatIsMinedAfterItsPreconditionTurnedFalseIsConfirmed`, which asks for what is stated.
- `TestOpenBug78ARevertedAlternativeHoldsNoOther` became `TestARevertedAlternativeHoldsTheOthersUntilItIsFinal`, which asks for what is stated.

## Open again

Stating a fault in the manual does not fix it. So the expected failure for a reverted member of an `oco` set is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).

## Looked at again, with the rule that every wait ends

This wait does end, after one finality, and the order says truly what it waits for. [The judge of waits](every-wait-ends.md) checks both.
To shorten it, the second call would have to become invalid if the first succeeds. A chain tests only a transaction's nonce and its sender's balance, and a revert uses the nonce as a success does. So only a contract can do it, and nothing was built.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds** for the reverted member, which is what is left.
The reader tried the one test beside the nonce that a chain makes, which is the balance: fund the second call so that it can pay only if the first reverts. But a revert and a success may cost the same, and anyone may send the address coins. A conditional send binds one sequencer, and not the history after a reorg.
