# Bugs 250 and 278: a stop did not fire beside one bad adapter

**Found** by two independent testers, which were models. Each had three executors with an adapter each, and a crossed stop still waited after 70 s. In bug 250 the follower's adapter had lost one feed. In [bug 278](bug-278-new-stops-hide-a-dead-adapter.md) it was dead, and new stops kept coming.

**Cause.** The leader moved the follower only if it could read no trigger of a source, and took any trigger that it had not called unreadable for read.

**Fix.** `lostFeeds` goes by feed. One is lost if most of its triggers are unreadable.

The old rule had a reason: a client's wrong ID is unreadable everywhere, and a new follower must read the whole book again. With a patience for each feed, a new wrong ID every few seconds would move the follower that often. So while a source has a feed that is read, its lost ones share one patience, which doubles up to a minute.

**Test.** `TestAStopFiresAlthoughTheFollowersAdapterHasLostItsFeed` failed before. `TestWrongIDsDoNotKeepTheFollowerMoving` bounds the moves. The tester's case and its control pass on real processes.

**Why no judge saw it.** The simulation's adapters failed for all feeds at once.

**Cost.** While a stop rests on a wrong ID, the follower moves once a minute. Each move can meet a bad adapter for 2 s. A lost feed that no follower has read yet may wait for the whole minute.

## What a second tester found

An independent tester, a model, rested one stop on a wrong ID. That walked the lease from a sound adapter to one that had lost a feed, and the shared patience kept it there. Up to 8 of 20 stops missed their dips, where the release missed none.
A feed that some follower has read is no wrong ID. It now has a patience of its own, which starts afresh whenever it is read. `TestAWrongIDDoesNotLeaveTheFollowerWithAnAdapterThatHasLostAFeed` failed before. In the tester's case no stop now misses its dip.
