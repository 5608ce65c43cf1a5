# Bug 338: behind a small quota, a restart's fence stops its chain for minutes

**Found by** an independent tester, a model. It came with [the fence](restart-fence.md).

**How it shows.** On Base's model, every node is killed with 100 sound `once` orders open. Each endpoint then allows 60 requests a second. With that quota stated, nonces stayed open for over 160 s, and an urgent order was unsigned after 100 s. With it not stated, 48, 10 and 5 orders failed as `delayed`. At 23cca879 all confirmed.

**Cause.** Each lane filled its window with no-ops, whatever the quota allowed, and the follower read every pool every 2 s. The open calls waited for quota until their deadline, and got no-ops too.

**Fix.** [The fence takes only what is left over](fence-within-means.md). That page has the reruns and the cost. The chain's wait for the fence remains, as [bug 350](bug-350-one-lane-holds-up-a-restart.md).

**Test.** `TestAFenceBehindAQuotaLeavesNoGap` failed with a gap of 60 s. It could not pass as it was written: its fence's sends need 68 s of the quota, and a scenario must settle in 60 s. It now waits for the fence, for at most twice that time, and also demands that no order loses a try. It takes 129 s, with 99% of the quota spent.

**Why no judge saw it.** No story had a restart behind a quota.
