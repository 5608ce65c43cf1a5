# Bug 831: guarded stops never gave back their room for trigger calls

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** After 114,286 guarded stops with trigger calls of their own, an empty and `healthy` shard refused every new one, until an election.

**Cause.** A leader claims room for a call from its admission until the ledger has the order. It noted the claim under the submitted spec, but proposed the copy that names the route, and released what it had proposed.

**Fix.** It claims for the spec that it proposes. An open guarded stop so counts once, and no longer twice.

**Cost.** None.

**Test.** `TestGuardedStopsGiveBackTheirRoomForTriggerCalls` was refused its 1,459th stop before.
