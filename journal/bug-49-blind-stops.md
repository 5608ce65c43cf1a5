# Bug 49: stops on a source went blind

**Found** by an independent tester, a model. There were three faults.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| The adapter beside the chain's follower died, and no stop fired. An order that named its signer waited beside a dead adapter too. | Leases took no account of sources. | After 2 s the lease moves (`dispatch/blindness.go`), and the warning names the executor. A follower counts as blind when it can read none of a source's triggers, so one bad `id` moves nothing and a frozen adapter does. | `TestAStopFiresAlthoughTheAdapterBesideTheFollowerIsDead`, `TestAnOrderThatNamesItsSignerRunsAlthoughTheAdapterBesideThatLaneIsDead` |
| With 1,500 ids, a source that answered in 100 ms counted as dead. | A fetch's 250 ms began before it had a connection, and each timeout closed one. | Watched feeds take turns for 256 places, and the time starts then. Checks have 256 more connections. | `TestWatchedFeedsTakeTurnsAndLeaveRoomForChecks` |
| One dead HTTP/2 connection blinded stops for a minute. | A timeout reset only its stream. | HTTP/1.1 only. A source's first silence also closes its idle connections. | `TestASourceIsNotOfferedHTTP2` |

**Cost.** While a source is down for every executor, the follower's lease goes round them: after 2 s, then 4 s, and in the end once a minute. With thousands of ids, each price is fetched less often.
A source must speak HTTP/1.1, and may get 512 connections from an executor.

**On real processes** the stops were signed within 1.5 s, 1.1 s and 0.3 s of their price. The three controls pass.

The client that posts webhooks had the same weakness, by reading, and now uses HTTP/1.1 too. `TestAReceiverIsNotOfferedHTTP2` fails without that. It was not tried on real processes with a dead connection.
