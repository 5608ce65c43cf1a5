# Bug 996: guarded orders are signed with a price that cannot last to the next block

**Fixed.** An independent tester, a model, found it.

**How it showed.** Blocks take 12 s, and the oracle's prices last 6 s. Each try of 40 stops was signed just after the block that skipped the last. All were skipped and charged seven times, and traded 109 s late.

**Cause.** Only a plain order's check ran its update call [at the next block's time](bug-432-a-price-too-old-for-the-next-block.md).

**Fix.** A carrier's check also makes each member's updates at that time, with the same bytes. The lens makes them, from the guard's address and with funds, and [all feeds share a call](bug-997-many-feeds-behind-a-quota.md). If two endpoints see one fail, the member waits for its source, as a plain order does. All 40 now trade in the next block, at their first try.

Unlike a plain order, a member needs no proof that its price lasts. A wrong guess costs it a skip and not its trade, and version 8 asked no override of the time for guarded orders. So it is signed if the endpoints cannot tell, and a request that a gateway refuses whole for that override is made again without it.

| Option, not built | Verdict |
|---|---|
| The plain order's run, from the key | It fails for an oracle that takes updates only from the guard. |
| A second carrier with only the updates | It takes a call for each carrier, and all that goes with a carrier's gas. |

**Cost.** Where the next block is over a second away, a check of guarded orders with `append` takes three more calls on each endpoint: the run, and the tests of its two overrides. An endpoint that hangs on an override of the time now holds such checks up.

**Tests.** `TestNoCarrierIsSignedWithAPriceThatTheNextBlockWouldRefuse` fails without the fix. `TestEveryClientRunsTheGuardsUpdatesAtALaterTime` runs on real nodes.
