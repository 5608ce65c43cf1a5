# Bug 837: a replay stopped at a watch's failed run, so the client's stops stayed lost

**Found by** an independent tester, a model. A client gave `replay` the failures that its stream had shown. One was a watch's run, whose cancellation gets 403, and the replay threw before it had submitted any order.

**Cause.** Both clients passed over only top-ups, which [bug 303](bug-303-clients-in-a-recovery.md) had added, and only among the failed keys.

**Fix.** They pass over every key that Kestrel makes and a stream shows, among the failed and the cancelled. Those are top-ups and runs. A watch sends its own runs again after a restore.

**Cost.** None.

**Tests.** `TestAReplayPassesOverTopUpsAndRunsThatWereSeenToFail`, and its twin in `replay.test.ts`.
