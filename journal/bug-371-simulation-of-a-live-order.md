# Bug 371: a simulation said "reverted" of a call whose order was live

**Found by** an independent tester, a model.

**How it showed.** A script died while its limit order was saved and unsigned. Its rerun's simulation met a dip and got code 3, so it sold at market. Both traded.

**Cause.** A simulation took an order without a signature for no order.

**Fix.** By [bug 370's rule](bug-370-simulation-of-a-second-send.md), it waits until that order is signed or has failed. If this run's submission got no answer, its key is cancelled before a revert is reported. A held order gives 4900.

**Tests.** "A simulation reports no revert while the call's order may run" and the one after it, in `provider.test.ts`, failed first. The tester's case gives one fill.

**Why no judge saw it.** Only ethers' estimate had been tested beside a live order.

**Cost.** Such a simulation waits as long as a send would, so through a pause of the chain.
