# Bug 269: a margin took a gas limit over the chain's cap

**Found** by an independent tester, a model. With `max_gas` above a chain's cap of 16,777,216, a call that needed 14 million was signed with 17.6 million, and blocked its lane.

**Cause.** Only `max_gas` and the block bounded the quarter that is added to an estimate.

**Fix.** No margin takes a limit over 16,777,216, unless the call needs more than that. Only a chain with a higher cap gives such an estimate.

**Tests.** `TestNoMarginTakesALimitOverTheUsualCapOnATransaction` failed first. The tester left no script, and the case was not run again on real processes. No test had set `max_gas` above the cap.

**Cost.** On a chain with a higher cap, a call that needs 13 to 16.7 million has less margin.

**What is left.** A call that is given all of `max_gas`, as without a gas trial, still gets what the operator wrote. Kestrel does not learn a chain's cap.
