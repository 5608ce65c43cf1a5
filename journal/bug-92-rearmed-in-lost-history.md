# Bug 92: a stop that was rearmed in the lost history

**Found by** an independent tester, a model. The kept state had the stop signed. The lost history gave it a no-op and a successor.

| How it showed | Cause | Fix |
|---|---|---|
| The successor had traded, yet a cancellation during the recovery got 200, "will never execute". | `cancel` took any order with a slot to be known. | From version 5 it answers 202 for one that failed in its slot without running. |
| The successor had been resting. The stop ended `nonce_taken`, with none. | Only the journal's own no-op made a successor. | From version 5 a lost no-op does too, during a recovery. The successor is held until its client replays the key. |
| The adopted order showed the `appended` of a call that never ran. | The journal keeps those bytes to rebuild the slot. | The API leaves them out for an adopted order. |

The second fix needed one more. The fence marks such a stop `fenced`, and a later cancellation left no trace on it, so the successor would have run. It is now disarmed.

**Tests.** `TestAKeyWhoseSuccessorMayHaveRunIsNotCalledCancelled` and `TestAStopThatWasRearmedInTheLostHistoryComesBack`, which failed before the fix, and `TestAnAdoptedOrderShowsNoAppendedBytes`, written after it.

On processes, the tester's case and its control passed. The simulation's rule for successors then failed seed 5359 on the new successor. It now allows that one too: in a recovery, after the model chain has mined a no-op at the nonce.

## If it had ended before the rollback was noticed

If the stores ran on their old state until that no-op was final, the order ended as `nonce_taken`, with no successor. From version 5 such an order remembers that it may be owed one.
It gets it when its client replays the key in a recovery of stores that had served their old state. A cancellation clears the mark, before the recovery or in it, since `replay` also submits the keys that it has cancelled.

Giving a successor for every no-op that the journal lacks was rejected: outside a recovery nothing holds that successor, and the lost history may have run it.

`TestAStopThatEndedBeforeTheRollbackWasNoticedComesBack` failed before the fix. `TestALateSuccessorIsOnlyForAStopThatIsStillWanted` was written with it.
**Cost.** The order's `failed` event comes a second time, now with its successor.

On processes the stop got its successor and traded once, and did not if it was listed as failed.

## A deadline that passed before the restore

An independent tester, a model, let such an order's `expires_at` pass between its successor's trade and the restore. The restored order expired first, and so got no successor back.
It ended as `nonce_taken` under a new webhook ID, and the adoption's `confirmed` was dropped as a repeat, so a receiver's last word on a stop that had traded was `failed`.

During a recovery an expired order now gets its successor too, which can only be adopted or expire. `TestAStopThatExpiredAfterItsLostNoopHasTheSuccessorThatMayHaveRun` failed first. On real processes the receiver's books now equal the control's.

## A kept state of version 4

An independent tester, a model, rolled back to a state from before the upgrade. Stops ended as `nonce_taken`, with no successor. That is version 4's rule, and the last release does the same.
The manual was wrong: it promised the successor without naming a version, and allowed `kestrel upgrade` at any time in the recovery. It now says to keep the executors stopped until that has run, since no chain is followed without them.

On processes the stop got no successor if the executors ran, even with an upgrade straight after the restore. With them stopped it got one and traded once, after a restore and after a rollback.
`TestAStopComesBackIfTheUpgradeIsRepeatedBeforeItsLostNoopIsSeen` covers the ledger's part, which needed no change.
