# Bug 49: stops on a source went blind

**Found** by an independent tester, a model. There were three faults.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| The adapter beside the chain's follower died, and no stop fired. An order that named its signer waited beside a dead adapter too. | Leases took no account of sources. | After 2 s the lease moves (`dispatch/blindness.go`), and the warning names the executor. A follower counts as blind when it can read none of a source's triggers, so one bad `id` among good ones moves nothing and a frozen adapter does. | `TestAStopFiresAlthoughTheAdapterBesideTheFollowerIsDead`, `TestAnOrderThatNamesItsSignerRunsAlthoughTheAdapterBesideThatLaneIsDead` |
| With 1,500 ids, a source that answered in 100 ms counted as dead. | A fetch's 250 ms began before it had a connection, and each timeout closed one. | Watched feeds take turns for 256 places, and the time starts then. Checks have 256 more connections. | `TestWatchedFeedsTakeTurnsAndLeaveRoomForChecks` |
| One dead HTTP/2 connection blinded stops for a minute. | A timeout reset only its stream. | HTTP/1.1 only. A source's first silence also closes its idle connections. | `TestASourceIsNotOfferedHTTP2` |

**Cost.** While a source is down for every executor, the follower's lease goes round them: after 2 s, then 4 s, and in the end once a minute. With thousands of ids, each price is fetched less often.
A source must speak HTTP/1.1, and may get 512 connections from an executor.

**On real processes** the stops were signed within 1.5 s, 1.1 s and 0.3 s of their price. The three controls pass.

The client that posts webhooks had the same weakness, by reading, and now uses HTTP/1.1 too. `TestAReceiverIsNotOfferedHTTP2` fails without that. It was not tried on real processes with a dead connection.

## Two faults of that fix

An independent tester, a model, found both.

**A healthy, far source was never read.** Where a dial and a handshake took under 250 ms, and the answer took it over, each fetch closed the connection that it had just got. 11 of 11 orders stayed unsigned, which the release signs in 0.7 s.
Now the caller still gives up after 250 ms, but the request has 250 ms from getting its connection, so that stays open for the next. Idle connections are closed only after a silence on one that had been idle.
`TestASourceIsReadAlthoughConnectingAndAnsweringTogetherTakeTooLong` fails without it. On real processes all 11 were signed within 1.0 s from cold, and within 0.7 s after a stall.

**A mistyped `id` delayed the move for another source.** If it is its source's only one, it does move the lease, and the lease had one patience for all sources. A stop beside a dead adapter was then signed after 25.6 s.
Each source now has its own patience. `TestASourceThatIsDownForAllDoesNotDelayTheMoveForAnother` fails without that. On real processes the stop was signed 0.1 s after its price.

That left two cases. A wrong `id` still used up the patience for a later, sound one of the same source, and a lane had one patience for all sources. Patience is now kept for each source and `id`, for followers and lanes alike.
`TestAWrongIDDoesNotDelayTheMoveForALaterOneOfItsSource` fails without that. It was not run on real processes.
A wrong `id` that is its source's only one still sends the lease round, in the end once a minute. That is the only way to find an adapter that has it.

## A frozen adapter beside a lane

An independent tester, a model, froze the adapter beside the lane that a stop named. It was unsigned after 60 s, under `healthy`.
Only a source that gave nothing counted against a lane's holder. Now so do bytes that have failed, and stayed the same, for 2 s. The stop also needed [bug 111](bug-111-stops-behind-a-stale-source.md)'s fix.
`TestALaneIsStarvedWhileItsOwnOrderHasStaleBytes` fails without it. On real processes the lease moved, and the stop was signed 7.9 s after its price.

## Every lane beside one bad adapter

Another tester, a model, found that one executor often holds all of a chain's lanes. With its adapter dead, orders that named no signer went round those lanes, none moved, and 10 of 10 expired.
Now, once such an order has waited for 2 s, the chain's first working lane goes round the executors and gets every other try. Moving every lane would disturb all other orders whenever a source is down for everyone.
`TestAnOrderRunsAlthoughEveryLaneThatTakesOrdersIsBesideADeadAdapter` fails without it. On real processes 10 of 10 confirm, beside a dead adapter or a frozen one.
