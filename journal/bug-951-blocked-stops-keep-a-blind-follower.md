# Bug 951: one dead adapter beside the follower stranded blocked stops

**Found by** an independent tester, a model.

**How it showed.** 200 stop-limits on one feed were blocked, and the adapter beside the chain's follower went down. Two others worked. The price came back, and 19 traded in 40 s. The follower never moved, and nothing warned.

**Cause.** Only the follower [sifts](blocked-stops.md). It made way, and warned, only for resting triggers that it could not read. After a gap no stop of a market may rest.

**Fix.** The leader has the follower test the feeds that stops wait on, eight every 2 s, in a 40th of the quota. A test fetches the bytes, and has a quorum run the source's update call.
A feed that fails twice in a row counts as an unreadable trigger does. The follower makes way, ever less often, `source_failing` is raised, and the stops show the failure as their last check. That also ends [bug 952](bug-952-a-frozen-adapter.md).

| Option | Why not |
|---|---|
| Count the sifts that lack a source's bytes | It would not see a frozen adapter, and a read behind several feeds does not say which failed. |
| Sift on any executor | Each would have to keep every feed fetched. |

Those were reasoned, and not built.

**Cost.** Up to nine calls on each of two endpoints every 2 s, while stops wait on feeds that have an update call. The leader visits every trigger call once in 5 s, if any source has one.
With many feeds a round takes a second for each four. So a single bad feed is found that late, and the warning can outlast its cause by as long. A follower of version 8 tests nothing.

**Test.** `TestAFollowerWithADeadAdapterMakesWayForBlockedStops`.
