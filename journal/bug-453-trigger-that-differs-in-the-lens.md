# Bug 453: a trigger that begins to differ in the lens fires a minute late

**Open. Found by** an independent tester, a model. The manual had stated it as a wait.

**How it shows.** A direct trigger reads alike both ways while it is false, and is true only in a direct call. In the follower's test, it was misread for 60 s. I did not run it on real processes.

**Cause.** Resting triggers are read through the lens, which is another sender. Each is compared with a direct call once a minute.

| Option | Verdict |
|---|---|
| Read a trigger directly until the lens agrees | Not built. One of each function is compared at once already. This one agrees then. |
| Read every direct trigger directly | That was [bug 140](bug-140-triggers-use-up-the-quota.md). |
| Compare a small book every 4 s | Built and undone. The bug's test passed. In four minutes of the follower's rig, direct calls rose from 4 to 48 for one trigger, and from 128 to 1,536 for 32. A book of 1,000 gets 1,920 either way, so it gains nothing. It was not run behind a quota, where those calls would compete with checks. |

**Test.** `TestOpenBug453ATriggerThatBeginsToDifferInTheLensIsSoonReadRightly` is expected to fail. An older test allows the minute.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** Comparing a small book more often passed the test. A lens that stood at address zero would also give a trigger the same `msg.sender` both ways, which is the usual cause. A trigger that looks at its gas, or at its caller's code, would still differ.

## Built again, and not kept

A turn's spare places went to the triggers that were due next, but only at a new block, and not in a backlog or after a read had lacked quota (0d48e5d3). The bug's test passed.

| Triggers | Direct calls in four minutes, by the old rule | Measured with the new | Longest wait by the rule, before and after |
|---|---|---|---|
| 1 | 4 | 60 | 60 s, 4 s |
| 32 | 128 | 1,920 | 60 s, 4 s |
| 200 | 800 | 1,920 | 60 s, 28 s |
| 480 | 1,920 | 1,920 | 60 s either way |
| 1,000 | 1,920 | 1,920 | 125 s either way |

Each such call goes to two endpoints. So every book of 32 plain triggers or more would pay 16 calls a second at rest, or 1.4 million a day, for a rare kind of trigger. A large book, whose wait is longest, gains nothing.
It also failed `TestGuardedTriggersAreComparedOnlyOnceForEachFunction`, which leaving guarded triggers out would mend. Runs behind small quotas showed nothing either way, since the simulation charges each view as a call.

**Left to try.** The lens could stay at its address, and make its calls through code that is put at address zero. That would take no more calls at any size, and remove the usual cause. It changes the contract, guarded views would have to keep their sender, and nobody has tried whether providers allow code there.
