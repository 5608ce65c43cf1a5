# Bug 408: after a restore, a job that simulates could not be finished

**Found by** an independent tester, a model.

**How it showed.** A viem script died after its first call, which a restore then lost. That call would now revert. Each rerun's simulation of it threw 4900, though Kestrel showed it as confirmed.

**Cause.** The provider knew a signed order by its attempts, and one that a recovery has found has none.

**Fix.** An order with a block counts as signed everywhere, and is simulated on the block before.

**Test.** "A simulation passes for a call that a recovery has found" failed first. The tester's job now finishes, and runs each call once.

**Why no judge saw it.** The tests of restores did not simulate.

**Cost.** None. A call that passed only through an earlier transaction of its own block still cannot be simulated, and gives 4900.
