# Bug 834: the backup never heard distant stores

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** The backup ran beside one store, 90 ms from the other four. It stopped for as long as the near store copied the state. With no fault, no order shrank unless that store led.

**Cause.** A poll took three round trips, and waited only 250 ms after the first answer. That wait kept a paused store from holding up every step.

**Fix.** No step waits for a poll. Each store has at most one question open, and its answer stands until its next, or until it fails to give one. Only the first poll waits for all, since the nearest store may be of a former generation.
Polls also go on during a long transfer, so the stores still hear the backup's progress and its version.

Answers now differ in age. A leader that commits below the backup's end is the sign of a rollback, and an old answer of a busy leader looks just like that. So an answer is compared only with what was known when it was asked for.

**Not built.** A longer wait moves the edge, and makes each step as slow as a paused store.

**Cost.** A start takes 2 s longer while a store is paused or its packets are dropped. A connection must still be made within 2 s, as between any nodes.

**Test.** `TestTheBackupGoesOnWhileAnyStoreHasMore`, with near and far stores.
