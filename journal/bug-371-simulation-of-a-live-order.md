# Bug 371: a simulation said "reverted" of a call whose order was live

**Found by** an independent tester, a model.

**How it showed.** A script died while its limit order was saved and unsigned. Its rerun's simulation met a dip and got code 3, so it sold at market. Both traded.

**Cause.** A simulation took an order without a signature for no order.

**Fix.** By [bug 370's rule](bug-370-simulation-of-a-second-send.md), it waits until that order is signed or has failed. If this run's submission got no answer, its key is cancelled before a revert is reported. A held order gives 4900.

**Tests.** "A simulation reports no revert while the call's order may run" and the one after it, in `provider.test.ts`, failed first. The tester's case gives one fill.

**Why no judge saw it.** Only ethers' estimate had been tested beside a live order.

**Cost.** Such a simulation waits as long as a send would, so through a pause of the chain.

## The fix was incomplete: a retry in the same run

Another independent tester, a model, let a script's wait for its limit order time out. The retry simulated during a dip, got code 3 while the order was `sent`, and sold at market. Both traded, plain and guarded.

**Cause.** The rule was applied only to calls that this run had not sent. Every test of it beside a live order was of a rerun.

**Fix.** That exception is gone, so the simulation is answered as of the call's signing, and the send that follows gets -32002. If the send is under way and has no order yet, or a restore has lost the order, the simulation gives 4900.
With `repeats`, a simulation after a send is still of the next call, since such a script must not retry after a timeout.
Reporting the revert once the script has been given a receipt was the other option, and was not built. A wait for confirmations reads the receipt and can still time out.

**Tests.** Two that begin "a retry's simulation", in `provider.test.ts`, fail without the fix. The tester's case now gives -32002 and one fill, plain and guarded, as its control does.

**Cost.** Without `repeats`, a script cannot simulate a call that it has made to learn whether it would revert now. It must name a block, or ask the endpoint itself.
