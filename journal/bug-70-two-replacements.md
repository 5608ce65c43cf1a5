# Bug 70: two replacements at once barred a new store's name

**Found by** an independent tester, a model.

**How it showed.** Two dead stores were replaced from two terminals. One command removed the other's learner, whose name could then never be used.

**Cause.** Any other learner was taken for a replacement that had been given up, and every removed name was barred.

**Fix.** Requests take turns at the leader. A learner that runs is not displaced: the second request is refused and names it. One that does not answer is removed, but it has never voted, so its name stays free.
Turns alone would not outlast an election. A free name alone would let two commands displace each other for ever.

**Test.** `TestOneReplacementDoesNotUndoAnother` failed first.

**On real processes.** The tester's case and its control pass.

**Cost.** To give a replacement up, its new store must be stopped.
