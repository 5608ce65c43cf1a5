# Bug 335: a stop slept though its max_fee was free again

**Found** by an independent tester, a model. After a short reorg, a guarded stop with a `max_fee` showed `waiting_for: fees` for 57 s, though it could pay.

**Cause.** The reorg made a skipped try unmined, which reserved most of the `max_fee`. The order was priced out on the rest, and slept for a minute or until the price fell. Nothing woke it when the reserve came back.

**Fix.** An order that waits for fees is checked again whenever what is left of its `max_fee` changes.

**Test.** `TestAnOrderThatWaitsForFeesWakesWhenItsReserveComesBack` fails without the fix.

**Why no judge saw it.** They let any order with a tight `max_fee` wait, and still do.

**Cost.** One check for each such change.
