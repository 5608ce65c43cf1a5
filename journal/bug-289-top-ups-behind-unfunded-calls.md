# Bug 289: keys that ran dry in a backlog were never topped up

**Found** by an independent tester, a model. 900 unfunded calls filled `max_in_flight`. The treasury began 16 top-ups each minute, and none was signed.

**Cause.** A top-up needed room that only its own payment could free.

**Fix.** The treasury's lane may pass that limit. Leaving unfunded lanes out of the count was rejected: once funded, they would send twice the limit into a sequencer's queue.

**Test.** `TestKeysAreToppedUpThoughTheirCallsFillTheChainsLimit` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** The simulation's limit was the sum of its lanes' windows, so it never bound.

**Cost.** A chain can have one transaction over `max_in_flight` for each key.
