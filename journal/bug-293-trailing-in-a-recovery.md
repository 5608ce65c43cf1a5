# Bug 293: a stop that was trailed during a recovery stayed held

**Found by** an independent tester, a model.

**How it showed.** A stop was replayed, and then trailed with a new limit price while the operator fenced. That got 504. After the recovery the order was `held`, and the price fell through both triggers.

**Cause.** A revision with another call is not saved during a recovery, since only the saved call ties an unmarked transaction to its order. The ledger kept just its number, and held the order until it was sent again.

**Fix,** from version 7. The order keeps the whole revision, in `Amends.Next`. It is saved once no unmarked transaction can have run the order. The same goes for a revision that met a kept try.

Saving it at once, while no such transaction is known, would be wrong: the recovery may yet find one. Running the old revision would be wrong too, since the lost history may have accepted the new one.

**Test.** `TestARevisionThatComesInARecoveryIsArmedWhenItEnds`.

**Rerun.** On real processes the stop confirms at revision 2.

**Why no judge saw it.** The simulation's clients send every unanswered request again. That hides this, and still would.

**Cost.** A second spec for such an order, until the recovery ends. A revision for which the store has no room still leaves its order held until it is sent again.
