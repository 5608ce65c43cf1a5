# Bug 1006: an order that rested after skips escaped `lift --cancel`

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** The guard skipped an order and a stop ten times, as a price flickered, so both rested for 13 s. A suspension began and ended within that rest, and another keeper traded both. `suspend list` counted none as due. After `lift --cancel` both traded again.

**Cause.** An order was due if it was queued, blocked or held. One that rests after many skips or delays is none of those, though only Kestrel keeps it from its next try.

**Fix.** It is due too, for the counts, the report and the lift alike.

**Cost.** A stop's trigger is not read during its rest, so a lift takes it even if the price has come back. The counts show it first. The other choice risks a second trade.

**Test.** `TestALiftTakesAnOrderThatRestsAfterSkips` failed without the fix. The simulation's judge of lifts now requires it too.
The tester's script passes, and fails on the build before. On a starved host it failed twice with the fix too: both orders had confirmed before the lift, which fits a try that was signed before the suspension.
