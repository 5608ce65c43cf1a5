# Bug 1015: a step that an operator had cancelled traded after a restore

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A step's order and its cancellation were both in the lost time. The provider replayed the failure. A rerun with `tries: 3` then made a new try, which traded.

**Cause.** The replay cancels a key that the stores no longer know. That looks like a run's own bar, after which a step may try again.

**Fix.** A run remembers the steps that a client has cancelled, and its replay saves a note for each. That note ends the step, whatever its order now shows. At first it counted only beside a bar. The tester then revived a step that had been cancelled between its revert and finality.

**Cost.** One more read for each failed try. A cancellation that no living run has seen is still forgotten, like any lost failure.

**Test.** "a step whose cancellation is replayed has no more tries", in `reruns.test.ts`, has a real restore.
