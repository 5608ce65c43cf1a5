# Bug 254: an exclusive order that no key could pay for held up its tag's stop

**Found** by an independent tester, a model. An exclusive order had a `value` of 5 coins, and each key held 3. Its tag's stop fired, and waited behind it for as long as it was watched.
The same happened if it named a poor key, or had a postcondition that could not be read.

**Cause.** An exclusive order keeps its place through an outage, and the leader took these verdicts for one. A node refuses to simulate a plain call that its sender cannot pay, which looked like silence too.

**Fix.** The lane names its balance as the cause in that case. The order tries each lane that could send it, and steps aside once none could pay. Stepping aside at the first would let one poor key reorder a tag.
A postcondition that two endpoints could not read is the order's own cause, as a precondition already was.

**Tests.** `TestAnExclusiveOrderThatNoKeyCanPayForIsPassed` failed first: plain, named and guarded. The tester's three cases pass.

My first form also let an order step aside when it was only tied to its tag's last key. Another independent tester, a model, had 41 later orders pass one that three other keys could pay for.
Only a named signer counts as the only one now, and `TestAnExclusiveOrderThatAnotherKeyCanPayForKeepsItsPlace` has that case.

**Why no judge saw it.** The simulation's values were all far below its keys' funds.

**Cost.** Such an order is checked once on each lane before it is passed.
