# Bug 338: behind a small quota, a restart's fence stops its chain for minutes

**Open. Found by** an independent tester, a model. It came with [the fence](restart-fence.md).

**How it shows.** On Base's model, every node is killed with 100 sound `once` orders open. Each endpoint then allows 60 requests a second. With that quota stated, nonces stayed open for over 160 s, and an urgent order was unsigned after 100 s. With it not stated, 48, 10 and 5 orders failed as `delayed`. At 23cca879 all confirmed.

**Cause,** partly by reading. Each lane fills its window with no-ops, whatever the quota allows. The open calls wait for quota until their deadline, and get no-ops too.

**Left to try.** Sign no more of a fence than the quota can clear in time, and only once the calls ahead are sent.

**Why the fence stays.** Without it, one dead endpoint stopped a shard for good after a power cut (bug 321), and keys could trade twice (bug 215).

**Test.** `TestOpenBug338AFenceBehindAQuotaLeavesNoGap` is expected to fail.
