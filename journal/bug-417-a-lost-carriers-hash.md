# Bug 417: a lost carrier's hash finds no order

**Fixed** from version 7. **Found by** a model that compared the manual's pages. The API finds an order "by any of its hashes", and the guard's page made an exception.

**How it shows.** After a recovery, a guarded order that ran in the lost history is `confirmed` with its carrier's hash. A lookup of that hash finds nothing. Its key finds it.

**Cause.** A hash leads to one record, which for a carrier lists its members. A lost carrier has none. Its marks hold only digests of keys, so each member becomes known only when its key is used again.

**Tried.** [At first](judging-carriers.md) each member claimed the hash's one row, and replicas then saved different indexes.

**Fix.** Each member gets a row of its own under the hash, so the order of the writes does not matter. A lookup answers with the oldest that its token may read. It lists no `members`, since those that are known may be only a part.
As for a plain order, nothing is found until a key has been replayed or read. Orders that a recovery confirmed before version 7 get no row.

**Tests.** `TestALostCarriersHashFindsEachMemberThatIsKnown` failed first. `TestACarriersHashFindsTheFirstMemberThatATokenMayRead` has the tokens' part.

**Cost.** One row for each such order, and a lookup by hash is a short scan.

**Why no judge saw it.** None looks an order up by its hash after a recovery.

**Rerun.** On processes, the hash gives 404 until the key is read, and then its order.
