# Bug 3: an order that came after an outside transaction had made its call was not held

**Found by** an independent tester, a model.

**How it showed.** A stop's call was sent by hand, and the stop was submitted afterwards. It was signed on another lane, and traded again.

**Cause.** Orders were compared with an outside transaction only once, when its block was read.

**Fix,** from version 5. `accept` holds an order whose call an unresolved outside transaction has made. Submissions, revisions and successors all come through it.
The raise to version 5 holds those that slipped through before. An order that would fail at once is held too, since it may have run.
The index of calls used to be built for each use. Each chain now keeps one, in trees that change with its outside transactions.

The tester also saw that such an order lacked `held` in the API, because it shared a state with the orders that a client has replayed. It now has its own, `Suspect`.

**Tests.** `recovery_holds_test.go`. All three failed before the fix.

**Cost.** One lookup for each new order, which ends at once while the chain has no outside transaction.

On processes, the tester's case and its control passed.

## The rest of the set

An order that was held on arrival did not hold its `oco` set, so another member was signed on another lane, and both legs could trade. An independent tester, a model, suspected it.

From version 5, no member of a set is signed while another is held because it may have run. The ledger indexes such members by set, so the check is one lookup. An adoption then supersedes the others,
and a dismissal lets them go on. Their `last_check` names the held order.

`TestAnOrderThatIsHeldOnArrivalHoldsItsOCOSet` failed before this. On processes, the other leg waited, and then was superseded after `adopt`, or confirmed after `dismiss`.

**Cost.** The other members wait for the operator too, even if the outside transaction reverted, and they can expire meanwhile. A member that was signed before the held one arrived is not stopped.

## A short reorg

Another independent tester, a model, undid the outside transaction with a short reorg. The order was freed at once and signed on another lane, the transaction was mined again, and the call traded twice.
The ledger had taken "reorganised away" for "will not run".

From version 5 such a transaction stays listed, and holds its orders on every shard, until its nonce is used in a final block or the operator dismisses it.
One that only a single endpoint has ever shown is still forgotten with its block, or one wrong endpoint could hold any order.

`TestAnUndoneOutsideTransactionHoldsItsOrderWhileItCanBeMined` failed before this. On processes, the tester's cases and their control passed.

**Cost.** If the transaction is gone for good and its lane sends nothing, the order waits for the operator.
