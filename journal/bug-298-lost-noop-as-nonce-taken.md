# Bug 298: after a restore, Kestrel's own no-op was reported as an outsider's

**Found by** an independent tester, a model.

**How it showed.** An order with `once` had ended `cancelled`. After a restore that lost its no-op, it ended `nonce_taken`, which tells a client that an outsider may have made the trade. An order with `rearm: 0` ended the same way.

**Cause.** `nonce_taken` had two meanings. Only the count of tries knew a lost no-op from an outsider's transaction. And a plain order with no further try never asked whether it had been cancelled, though a guarded one did.

**Fix,** from version 7. A lost no-op is treated as a fence's: its reason is `fenced`. Neither says anything of the call, so neither ends an order that lacks `once`. `reasonToFail` now chooses between the last try's reason and the order's own, for plain and guarded orders alike.

**Test.** `TestALostNoopIsNoOutsidersAndCostsNoTry`, plain and guarded.

**Rerun.** On real processes the order stays `cancelled`.

**Why no judge saw it.** The judges had the same two meanings, and demanded `nonce_taken` here.

**Cost.** An order with `rearm: 0` can now have a second nonce after a recovery. The try's `outcome` is still `nonce_taken`.
