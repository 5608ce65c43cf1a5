# Bug 546: one endpoint's stale pool stopped a lane

**Found** while fixing [bug 507](bug-507-one-endpoint-halts-a-restart.md), with a lie that the simulation lacked: a pending nonce that counts a transaction which nobody has. **Fixed.**

**How it showed.** After any election, the lane halted for as long as the lie lasted. Bug 507's fix ended that, but the lane's holder also reads the pending nonce, from the endpoint that gets its sends. It took no order while that was past the journal. Its repeated reads had the endpoint tested, which cannot disprove a pool.

**Fix.** After eight such reads, which is 2 s, a lane with nothing waiting there moves to another endpoint, and avoids the first for 30 s. If a stranger's transaction really waits in that one pool, it and Kestrel's compete for the nonce, as they do whenever it waits in another endpoint's. If it wins, the lane halts.

**Tried first.** Moving the lane without avoiding the endpoint. The liar was the quickest, so the lane went back for its speed. With that barred, the repeat of a slower read still went to it, and its answer stopped the lane 1 ms after it had become healthy.

**Cost.** While the lie lasts, such a lane can stall for 2 s in each 30.

**Tests.** `TestOneStalePoolStopsNoLaneAfterAnElection` failed first. It was not run on real processes, whose simulator has no such lie.
