# Bug 299: a steady source kept a failing order alive

**Found** by an independent tester, a model. A sound source with an update call published once a minute. A guarded order with a false precondition stayed `queued` for 40 s, under a false `source_failing`, and then traded.

**Cause.** A failure with a source's bytes counted only once the source had given others, in case it had stopped. Under the guard any failure may rest on what an update stored, so that held for all of them.

**Fix.** A condition that is false behind an update call that passed counts at once. Nothing has refused the bytes.

I first built more: no failure with verified bytes waited, reverts included. That broke `TestAdaptersThatFrozeOnDifferentPricesFailNoOrder`.
An oracle's own update function may take a price of any age, and a frozen source would then fail every sound order. So reverts still wait.

**Tests.** `TestASteadySourceKeepsNoOrderWithAFalseConditionAlive` has preconditions with and without a feed, plain and guarded, and a postcondition. Its guarded precondition failed first. The tester's case now ends `precondition_failed` in under 3 s.

**Why no judge saw it.** The simulation's source never gave the same bytes twice.

**Cost.** If neither the update call nor the condition looks at a price's age, a frozen price can fail an order that a fresh one would pass.

**What is left.** An order that reverts stays live until its source's next bytes, and trades if it passes by then. The manual says so.
Without an update call, so does one whose condition is false with its own bytes. That belongs to [bug 247](bug-247-source-without-update.md).
