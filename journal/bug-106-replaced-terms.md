# Bug 106: after a restore, a stop was ended by terms that a lost revision had replaced

**Found by** an independent tester, a model. The last release has it too.

**How it showed.** In both cases the client replayed its revision in time, and got 409 `too_late`.

- The revision had put off the stop's expiry by a day. The old expiry passed during the recovery, and at `resume` the stop failed as `expired`.
- The revision had taken the stop out of its `oco` set, whose other member then traded. Adopting that member failed the stop as `superseded`.

**Cause.** A recovery only notes a replayed revision, which is saved when its client submits it again after the end. Until then the timers and `supersede` go by the kept terms.

**Fix of the first,** from version 5. When a recovery ends, an order with an expiry and a later replayed revision stays held for at least ten minutes. If it is released under its old terms, it gets its old expiry back, so it is never signed late.

**Test.** `TestAnExpiryThatALostRevisionPutOffEndsNothing` failed before the fix. On processes the tester's case and its control passed.

**Cost.** If the client never returns, the order expires up to ten minutes late, and shows that later `deadline`.

## The default deadline

An order with no `expires_at` still expired by its default deadline, though a lost revision gave it longer. Now any deadline is put off if a later revision can have another.
The order remembers the old one, and gets it back if it is released under its old terms. `TestADefaultDeadlineThatALostRevisionPutOffEndsNothing`.

## The set

The ledger cannot tell a revision that the lost history accepted from one that was first sent after the other member had won. Believing the second kind would let both legs trade.
So from version 5 `resume` is refused while there is such an order, and names the keys. The operator answers with `--revised keep` or `--revised fail`, and can cancel single keys first.
A kept order waits for its revision. If it is released under its old terms, it is superseded.

Asking at the adoption was my first plan. It misses a set that is won by a member with a slot of its own, which takes no step, and can come before any replay.

`TestAStopThatALostRevisionTookOutOfItsSetIsNotSuperseded` failed before the fix, and now has the operator answer. `TestOnlyItsRevisionTakesAStopOutOfASetThatIsWon` has the other answers.

**Cost.** One more question for the operator, only where there is such an order.

On processes the case of the set and its control passed. The default deadline was run only in the ledger.
