# Bug 1008: the provider's replay made a failed step impossible to retry

**Found by** an independent tester, a model. It is in version 8 too. **Fixed.**

**How it showed.** A step's order was open in the backup, and failed in the lost time. After the restore the script's provider replayed. From then on the step threw "cancelled by a client" in every run, whatever `tries` was.

**Cause.** A replay cancels the keys that were seen to fail, so that none runs after a later call has gone in its place. A step takes a cancelled order for an operator's wish, unless [two notes](bug-905-a-saved-failure-cancels-another-runs-order.md) say that a run did it.

**Fix.** The replay first saves those notes for each step that had failed by itself.

**Cost.** Two more requests for each such step, in each replay. Its first try reads as `cancelled`, since its true failure was lost with the history.

**Test.** "a step whose failure is replayed can have more tries", in `reruns.test.ts`, has a real restore. It failed without the fix.
