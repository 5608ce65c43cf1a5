# Bug 252: an urgent exclusive order and the one before it waited for each other

**Found** by an independent tester, a model. A guarded order's carrier stuck, and an urgent order of its tag arrived. Both waited for the stuck nonce to be final: 36 s there, and over 13 minutes on Ethereum.

**Cause.** The ledger lets only the order with the open try go, since it has the turn. The scheduler kept that one behind the urgent order that waited for it.

**Fix.** An order with an open try stays behind no order that waits for finality.

**Tests.** `TestAnUrgentOrderDoesNotHoldBackTheOneWhoseTurnItAwaits` failed first. The tester's case passes.

**Why no judge saw it.** Simulated finality takes seconds, and ended the wait unnoticed.

**Cost.** None is known.

**What may be left.** Only the first order that waits for finality in a tag is woken by a change. After a reorg reopens several turns, the one that could go might sleep behind an urgent one. That was read in the code, and not tried.
