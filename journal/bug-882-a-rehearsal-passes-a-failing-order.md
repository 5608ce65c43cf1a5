# Bug 882: a rehearsal passed an order that could never go

**Found by** an independent tester, a model. **Fixed**.

**How it showed.** A guarded stop whose postcondition never held showed `would_have_gone`. Once released, it failed its check.

**Cause.** A sift reads no postconditions.

**Fix.** A rehearsal is a lane's check. See [the design](a-lift-rests-on-no-check.md), which has the cost.

**Test.** `TestARehearsalReadsPostconditions`.
