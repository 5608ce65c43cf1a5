# Bug 486: a failing crowd that names its signers delays sound orders

**Found by** an independent tester, a model, on real processes. **Fixed,** and tested only in the scheduler's rig.

**How it showed.** The case is that of [bug 358](bug-358-crowd-that-its-limits-keep-out.md), but every order names one of four signers. In six runs, a sound order's longest wait was 4.0 to 22.4 s. With no signer named it was at most 1.2 s. Nothing was lost.

**Cause.** `letIdle` lets no failing order back while another is ready and waits for the quota. But an order that names another lane than the one being filled is tied to that lane, and no longer counts as ready. So more are let back, and they gather there ahead of a newer sound order.

**Fix.** An order that is tied to a working lane counts as waiting too. In the scheduler's rig the longest wait was 13.5 s with signers named, and is now within the test's 2 s.
Counting every tied order was tried first. Those of a paused or stuck lane would then count too, and might starve failing orders.

**Tests.** `TestACrowdThatNamesItsSignersHoldsUpNoSoundOrder`, and its control `TestACrowdThatNamesNoSignerHoldsUpNoSoundOrder`.

**Why no judge saw it.** No order in the tests of bug 358 names a signer.
