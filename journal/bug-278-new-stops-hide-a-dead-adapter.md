# Bug 278: new stops hid a dead adapter

**Found** by an independent tester, a model. The follower's adapter died while ten new stops came each second. A crossed stop still waited after 70 s, against 3 s without them.

**Cause.** A trigger that the follower had not looked at yet counted as read, and one such cleared its whole source.

**Fix.** That of [bug 250](bug-250-one-feed-lost.md): most of a feed's triggers decide.

**Test.** `TestAFeedIsLostThoughSomeTriggersAreNotYetRead`. The tester's case and its control pass on real processes.

**Why no judge saw it.** The stories of dead adapters had a still book.

**Cost.** None of its own.
