# Bug 486: a failing crowd that names its signers delays sound orders

**Found by** an independent tester, a model, on real processes. **Open.**

**How it showed.** The case is that of [bug 358](bug-358-crowd-that-its-limits-keep-out.md), but every order names one of four signers. In six runs, a sound order's longest wait was 4.0 to 22.4 s. With no signer named it was at most 1.2 s. Nothing was lost.

**Cause.** `letIdle` lets no failing order back while another is ready and waits for the quota. But an order that names another lane than the one being filled is tied to that lane, and no longer counts as ready. So more are let back, and they gather there ahead of a newer sound order.

**Tried.** In the scheduler's own rig, the longest wait is 13.5 s with signers named, and 0.7 s without. Counting the tied orders in that condition (`c.ready()+c.sleeping[wire.ForLane] > 0`) brought it within the test's 2 s.
That was tried nowhere else, and is not in the code. It came too close to the release to be tested on processes. Orders that are tied to a paused or stuck lane count too, so it might starve failing orders.

**Tests.** `TestOpenBug486ACrowdThatNamesItsSignersHoldsUpNoSoundOrder` is expected to fail, and gave the same wait in 20 runs. `TestACrowdThatNamesNoSignerHoldsUpNoSoundOrder` is its control.

**Why no judge saw it.** No order in the tests of bug 358 names a signer.
