# Bug 944: one quiet chain stopped retention for the whole shard

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A chain had one block a day, so its orders stayed within reach of a reorg, and rightly stayed whole. After 32 such days no later order of any chain shrank.

**Cause.** A store offered only the oldest 32 files with an order that was due, and did not know which the ledger would refuse. So it offered the same ones each time.

**Fix.** A store says where it left off, and the next pass goes on from there at once. So no refusal, whatever its cause, holds up another day. Those passes share one rest.
A store also leaves out the orders whose slots a lane still holds, and the carriers that wait for a member, so that their days are not read for nothing.

**Cost.** A long past shrinks in passes that follow each other, with no rest between them. The stores must run this build.

**Test.** `TestOrdersThatTheLeaderKeepsWholeHoldUpNoOthers`.
