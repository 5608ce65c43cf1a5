# Bug 3: an order that came after an outside transaction had made its call was not held

**Found by** an independent tester, a model.

**How it showed.** A stop's call was sent by hand, and the stop was submitted afterwards. It was signed on another lane, and traded again.

**Cause.** Orders were compared with an outside transaction only once, when its block was read.

**Fix,** from version 5. `accept` holds an order whose call an unresolved outside transaction has made. Submissions, revisions and successors all come through it.
The raise to version 5 holds those that slipped through before. An order that would fail at once is held too, since it may have run.
The index of calls used to be built for each use. Each chain now keeps one, in trees that change with its outside transactions.

The tester also saw that such an order lacked `held` in the API, because it shared a state with the orders that a client has replayed. It now has its own, `Suspect`.

**Tests.** `holds_test.go`. All three failed before the fix.

**Cost.** One lookup for each new order, which ends at once while the chain has no outside transaction.

On processes, the tester's case and its control passed.

**Still open.** An order that is held on arrival does not hold its `oco` set, so another member is signed on another lane, and both legs can trade. An independent tester, a model, suspected it,
and `TestOpenBug03AnOrderThatIsHeldOnArrivalHoldsItsOCOSet` shows it in the ledger. It was not run on processes. A fix must make a set wait while any member is suspect, and wake it when that is resolved. There was no time to try that.
