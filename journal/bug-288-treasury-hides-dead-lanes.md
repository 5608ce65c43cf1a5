# Bug 288: an idle treasury made a dead chain look healthy

**Found** by an independent tester, a model. Every trading lane was stuck, yet the chain's health was `healthy`, and neither paging alert could fire.

**Cause.** Any healthy lane counted, even one that takes no client's order.

**Fix.** A treasury's lane never counts, and a `named_only` one only if the chain has no other. The alerts leave the treasury's lane out. Beside a `named_only` key it is `KestrelChainUnhealthy` that fires.

**Test.** `TestAnIdleTreasuryDoesNotMakeItsChainHealthy`, and a treasury's series in the alerts' tests. In the tester's case `kestrel_chain_healthy` is now 0. That script still fails, since it also computes the former expression of `KestrelNoHealthyLane`, which counts the treasury.

**Why no judge saw it.** No test of health had a treasury.

**Cost.** None.
