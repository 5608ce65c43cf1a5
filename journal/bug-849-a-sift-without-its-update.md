# Bug 849: a sift left out a guarded stop's update call

**Found by** an independent tester, a model.

**How it showed.** At a venue that uses a pull oracle's stored price, one move fired 200 sound stops among 1,000 stale ones. None traded in 60 s, and `status` was healthy. After a gap, five stop-limits missed the price's return.

**Cause.** A carrier makes the updates of all of a member's feeds, and then reads its conditions and makes its call. A [sift](blocked-stops.md) put each read behind the update of that read's own `append`, if it had one. The manual teaches giving only the trigger one. So the rest saw the old stored price.

**Fix.** `Spec.UpdatedFeeds` lists what a carrier updates for an order. Each of its reads in a sift follows all of those, as does the read of a gate. A query names several updates in place of one.
A gate's call is told apart by those feeds, and is read each second even with no new block, since a source can move without one.

A guarded call that runs out of its own `gas_limit` in a rehearsal now gets a check. In a carrier its conditions have warmed the storage, so it may need less there.

**Cost.** A sift takes an `eth_call` for the conditions of each list of feeds, and one for their calls. Before, only the triggers took one for each feed.
A follower of version 8 still sifts as it did, so the fix holds once the executors are replaced.

**Tests.** `TestASiftMakesTheUpdatesOfACarrier`, and `TestASiftPassesWheneverItsCheckDoes` on go-ethereum's EVM. On real processes the 200 now trade in 0.7 s.
