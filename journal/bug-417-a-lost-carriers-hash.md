# Bug 417: a lost carrier's hash finds no order

**Open,** beyond the fault model. **Found by** a model that compared the manual's pages. The API finds an order "by any of its hashes", and the guard's page made an exception.

**How it shows.** After a recovery, a guarded order that ran in the lost history is `confirmed` with its carrier's hash. A lookup of that hash finds nothing. Its key finds it.

**Cause.** A hash leads to one record, which for a carrier lists its members. A lost carrier has none. Its marks hold only digests of keys, so each member becomes known only when its key is used again.

**Tried.** [At first](judging-carriers.md) each member claimed the hash, and replicas then saved different indexes. A fix needs a record for the lost carrier, and a way to say that its list of members is incomplete. That has not been built.

**Test.** `TestOpenBug417ALostCarriersHashFindsAMember` is expected to fail.
