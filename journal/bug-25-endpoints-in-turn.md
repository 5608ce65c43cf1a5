# Bug 25: for 5 s after one endpoint mended, the other was believed alone

**Found** by an independent tester, a model.

**How it showed.** One endpoint failed its canary for 0.7 s. Half a second after it mended, the other went wrong. 67 of 111 orders traded and were reported as `reverted`. In other runs 50 of 50 stops fired, or a false fork became final.

**Cause.** An endpoint on probation counted as absent, so the other's vote was unopposed. The simulation and the chaos scenarios always struck the same endpoint, to stay clear of this.

**Fix.** The quorum of [bug 24](bug-24-one-endpoint-believed-alone.md). A lone vote also no longer prolongs the probation of an endpoint that it contradicts, which would have named the honest one for as long as the other lied.

**Test.** `TestAnEndpointThatHasJustMendedLeavesNoOtherToBeBelievedAlone` failed first in all three ways. The simulation's seeds now strike any endpoint, half a second after another at the soonest.

**On real processes.** The tester's three cases and their controls pass.

**Cost.** With two endpoints, one failed canary holds the chain for 5 s. With `min_endpoints = 1` the case remains, as part of that choice.
