# Bug 996: guarded orders are signed with a price that cannot last to the next block

**Fixed.** An independent tester, a model, found it.

**How it showed.** Blocks take 12 s, and the oracle's prices last 6 s. Each try of 40 stops was signed just after the block that skipped the last. All were skipped and charged seven times, and traded 109 s late.

**Cause.** Only a plain order's check ran its update call [at the next block's time](bug-432-a-price-too-old-for-the-next-block.md).

**Fix.** A carrier's check also makes each member's updates at that time, with the same bytes. The lens makes them, from the guard's address and with funds, and [all feeds share a call](bug-997-many-feeds-behind-a-quota.md). If two endpoints see one fail, the member waits for its source, as a plain order does. All 40 now trade in the next block, at their first try.

Unlike a plain order, a member needs no proof that its price lasts. A wrong guess costs it a skip and not its trade, and version 8 asked no override of the time for guarded orders. So it is signed if the endpoints cannot tell.

**The first fix had a fault,** which another tester, a model, found. The run was one more query of the check (a9450fb2). Endpoints that lack the override were asked for it again, so from 130 to 280 ms away no check ended in time, and such stops never traded.
It now goes to each endpoint in a request of its own, which is not repeated and counts against none. A check that has ended waits up to 50 ms for those, and never past three quarters of `max_check_age`.

| Option, not built | Verdict |
|---|---|
| The plain order's run, from the key | It fails for an oracle that takes updates only from the guard. |
| A second carrier with only the updates | It takes a call for each carrier, and all that goes with a carrier's gas. |

**Cost.** Where the next block is over a second away, a check of guarded orders with `append` takes two more calls on each endpoint: the run, and the test of its override. A member whose runs come too late is signed untested.

**Tests.** `TestNoCarrierIsSignedWithAPriceThatTheNextBlockWouldRefuse` fails without the fix. `TestEveryClientRunsTheGuardsUpdatesAtALaterTime` runs on real nodes, and `TestAForecastThatAnEndpointCannotMakeCostsACheckNothing` behind five kinds of gateway.
