# Bug 226: a delegated key's refused refund kept an order alive

**Found** by an independent tester, a model. The keys had an EIP-7702 delegate that takes no payment. A guarded order with a `value` and a false precondition stayed `queued`, and traded when that turned true.

**Cause.** The guard returns the value of a member that fails. If the keeper refuses it, the whole carrier reverts, and a simulation has no records to judge by.

**Fix.** A simulation that reverts with the guard's `RefundFailed` is made again, with a state override that takes the keeper's code away. A carrier is signed without the members that failed, so it needs no refund.

A guard that keeps a refused refund would not help those that are deployed. Overriding in every simulation would make all guarded orders need state overrides. Barring such keys would stop orders that work today. None of these was built.

**Tests.** `TestAKeeperThatRefusesItsRefundHidesNoMembersRecord` failed first, on geth. The tester's case now ends `precondition_failed`.

**Why no judge saw it.** No test had a key that was both delegated and a keeper.

**Cost.** One more round trip in such a check.

**What was left in version 7.** If a member with a value passed its check and then failed on chain, such a key's whole carrier still reverted.

## Version 8: such a key sends no carrier

The second simulation is gone. See [what the guard requires](guard-requirements.md). The expected failure became `TestAKeeperThatComesToRefuseRefundsSignsNoCarrierWithAValue`.

**What is left.** No check can see a delegate that begins to refuse between a carrier's check and its block. That carrier can revert, which trades nothing, and its members go through other keys.
