# Bug 70: two replacements at once barred a new store's name

**Found by** an independent tester, a model.

**How it showed.** Two dead stores were replaced from two terminals. One command removed the other's learner, whose name could then never be used.

**Cause.** Any other learner was taken for a replacement that had been given up, and every removed name was barred.

**Fix.** Requests take turns at the leader. A learner that runs is not displaced: the second request is refused and names it. One that does not answer is removed, but it has never voted, so its name stays free.
Turns alone would not outlast an election. A free name alone would let two commands displace each other for ever.

**Test.** `TestOneReplacementDoesNotUndoAnother` failed first.

**On real processes.** The tester's case and its control pass.

**Cost.** To give a replacement up, its new store must be stopped.

## A second way

An independent tester, a model, replaced the leader and a follower at once. In 2 of 5 runs the shard kept six voters for good, under `healthy`.
The leader made its successor a voter, and resigned so that it could be removed. The second request reached the new leader first, and overwrote the roster's one record of who is to leave.

Now any request first finishes a replacement that has only its removal left. Giving up a learner clears that record. Refusing the second request would also have been safe, but would fail a command that has only to wait.
A roster on which version 4 gave up a learner, and was interrupted before it added the next, still has the record. The voter that the operator had asked to replace is then removed at the next request.

`TestASecondReplacementDoesNotStrandOneThatHasOnlyItsRemovalLeft` failed first. The tester's case passed 6 of 6 runs, and its control passed.
