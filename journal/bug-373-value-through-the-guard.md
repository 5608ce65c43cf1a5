# Bug 373: ethers could not make a payable call through the guard

**Found by** an independent tester, a model.

**How it showed.** ethers threw `INSUFFICIENT_FUNDS` for a sound guarded call with a `value`.

**Cause.** Its estimate ran from the guard, which holds nothing until a carrier brings the value.

**Fix.** Estimates and simulations from the guard add the value to its balance, by a state override. The simulated chain refused those in estimates, and now takes them as geth does.

**Test.** "A call through the guard is rehearsed with the value that a key will bring" failed first. The tester's case now succeeds.

**Why no judge saw it.** No story sent a value with ethers through the guard.

**Cost.** Such a request reads the balance first, and its endpoint must take state overrides.
