# Bug 269: a margin took a gas limit over the chain's cap

**Found** by an independent tester, a model. With `max_gas` above a chain's cap of 16,777,216, a call that needed 14 million was signed with 17.6 million, and blocked its lane.

**Cause.** Only `max_gas` and the block bounded the quarter that is added to an estimate.

**Fix.** No margin takes a limit over 16,777,216, unless the call needs more than that. Only a chain with a higher cap gives such an estimate.

**Tests.** `TestNoMarginTakesALimitOverTheUsualCapOnATransaction` failed first. The tester left no script, and the case was not run again on real processes. No test had set `max_gas` above the cap.

**Cost.** On a chain with a higher cap, a call that needs 13 to 16.7 million has less margin.

## Calls that get all of `max_gas`

A call without a gas trial, or one that outgrows its limit, still got what the operator wrote. Nodes refused it until it had a no-op, on every try.

Holding those to 16,777,216 everywhere was the plain way, and the expected failure asked for it. But on a chain with a higher cap, a call that skips its work with less would then be `confirmed` with no trade.
So the lane learns the cap. When nodes refuse the gas of a limit above 16,777,216 that a block could hold, it keeps to that for ten minutes. The refused call is signed again under it, in a fee bump.

**Test.** `TestACallThatNodesRefuseForTheChainsCapIsSignedAgainUnderIt` replaces the expected failure, which had no node to refuse anything.
On real processes, a call with 30,000,000 gas was still unmined after 20 s and nine bumps. It now trades in 0.4 s.

**Cost.** One refusal and one bump in ten minutes, for each lane. A refused carrier gets a no-op instead, and its members go in the next. A chain with a cap of another size is not learnt.
