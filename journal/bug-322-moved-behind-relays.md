# Bug 322: behind relays, a move to the guard disarmed every resting stop

**Found** by an independent tester, a model, with no fault. Stops that had been accepted as plain fired, and rested again for ever. Orders with a precondition failed as `simulation_reverted`. `status` was healthy.

**Cause.** Such a member's conditions are also read as a plain order's. That was done with a made-up order, with one gas and `skip_simulate`. Behind relays `skip_simulate` is ignored, so its empty call was run, and the failure became the member's.

**Fix.** The caller says whether a call is run. No field of an order stands in for that.

**Test.** `TestAMemberThatWasAcceptedAsPlainAddsOnlyTheReadsOfItsConditions` failed before. My first test was a scenario in the simulation, and passed without the fix, so I dropped it. The tester's case passes on real processes.

**Why no judge saw it.** No story had both a move and relays.

**Cost.** None. It saves a call.
