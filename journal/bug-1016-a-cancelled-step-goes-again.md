# Bug 1016: a cancelled step whose call reverted got another try

**Found by** an independent tester, a model. It needs no fault. **Fixed.**

**How it showed.** A step with `tries: 3` had reverted, and waited for finality. An operator cancelled its order, and got 202. The script then sent its second try, which traded.

**Cause.** The order ended as `reverted`, since what a block did says more than a cancellation. The step looked only at that reason.

**Fix.** It also looks at `cancelled_by`, and so does its replay.

A lift had the same hole, which is [bug 1017](bug-1017-a-step-goes-again-after-a-lift.md).

**Test.** "a step whose signed order is cancelled has no further try, though its call reverts", in `truth.test.ts`, failed without the fix.
