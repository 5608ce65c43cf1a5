# Bug 1009: a cap just over `max_gas` hides a call's need of the last gas

**Found by** an independent tester, a model, from what was left of [bug 222](bug-222-capped-simulations.md). It is in version 8 too. **Fixed,** but for a cap of exactly a transaction's most gas.

**How it showed.** Both endpoints cut simulations to 16,800,000 gas. A venue skipped its work unless it had nearly all of `max_gas`. Five of six plain orders with 4,000 or 16,000 bytes were confirmed with no trade.

**Cause.** A trial's ample run carries an access list, and is given its price on top of `max_gas`. The call that tests the node's cap asked only for `max_gas`, so the node took the list's price from the run in silence.

**Fix.** That call asks for as much as the run. A node that gives less makes no trial, so the order gets all of `max_gas`.

**Cost.** No further call. Behind such a cap, orders reserve all of `max_gas`.

**What is left.** From Glamsterdam on, no call sees gas beyond 16,777,216, so a test call that finds just that much passes. A node whose own cap is within 21,000 of that number looks the same. Leaving out the access list there would give every call with much data all of `max_gas` on those chains. That was not built.

**Tests.** `TestANodeWhoseCapIsJustOverMaxGasShowsNoLimit`, on geth, failed without the fix. `TestOpenBug1009ANodeWhoseCapIsThatOfATransactionShowsNoLimit` is expected to fail.
