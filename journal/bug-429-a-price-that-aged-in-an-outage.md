# Bug 429: a price that aged in an outage cost its order a try

**Found** by an independent tester, a model. Plain orders with `append` and a `rearm` of 0 were signed just as all endpoints went down for 25 s. The venue takes a price for 20 s. All 20 then failed as `simulation_reverted`, and so did 20 stops. The release does the same.

**Cause.** A recheck runs the call with the bytes that were signed. It ran no update call with them, so their age passed for the order's own revert.

**Fix.** Such a failure now always gets a cross-check, which also runs the update call with those bytes. Only if that passes does the no-op count against the order. If it reverts, the reason is `delayed`.
That holds too for a precondition that reads the same bytes, and for a revert whose source has no update call.

Calling every such no-op `delayed` would need no further call. It was not built, since an order with a `rearm` of 0 could then outlive its own revert, and trade later.
I first excused a call whose update call got no answer. Seed 85 of the simulation showed that this excuses a false precondition, so such a cross-check is now repeated.

**Test.** `TestAPriceThatAgesInAnOutageCostsNoTry` failed before, for a call, a stop and a precondition. Its fourth case holds the other side. On real processes the tester's 20 orders and 20 stops now all confirm.

**Why no judge saw it.** The simulation's bytes never aged in a check, and the soak's judge took `simulation_reverted` for the true reason. From version 7 it refuses that.
All three judges now allow an early `delayed` no-op for a price that is too old. Two planted cases of the soak's had forbidden just that, and gave way to one with a fresh price.

**Cost.** One more call in such a cross-check, and a cross-check where a precondition needed none. A call that miners shun is no longer charged if its price lasts under 25 s, so only the rests after 16 delays bound its no-ops. At version 6 the no-op still counts.
