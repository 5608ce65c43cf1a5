# Bug 285: beside a treasury, an order stayed with a dead adapter

**Found** by an independent tester, a model. An urgent order waited 35 s, or expired, while the treasury's lane went round the executors in its place.

**Cause.** The lane that is moved to find a sound adapter was the first that worked, whether or not it might take the order.

**Fix.** It is the first that may take the order. That also covers `named_only` keys, and keys that are no keepers.

**Test.** `TestAnOrderLeavesADeadAdapterThoughTheFirstLaneMayNotTakeIt` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** The simulation's treasury is always its last key.

**Cost.** None.
