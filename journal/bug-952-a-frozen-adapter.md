# Bug 952: one frozen adapter beside the follower silenced plain stops

**Found by** an independent tester, a model.

**How it showed.** The follower's adapter kept giving its last signed price. The update call refused that as too old, but the triggers' view only decoded it. The price crossed, and none of 20 plain stops fired. Nothing warned.

**Cause.** Only a guarded trigger is read behind its update call. So for plain stops nothing ran the call that is there to judge the source.

**Fix.** The follower's [tests of its feeds](bug-951-blocked-stops-keep-a-blind-follower.md) run it, as a plain order's check does. An oracle may take updates from only some addresses. So a refusal counts once the guard, if there is one, and as many tests as there are keys have had it.
The triggers are still read meanwhile, so a test that is wrong costs a warning and some moves, and keeps no stop from firing.

| Option | Why not |
|---|---|
| Run the update before each read of a plain trigger | It takes a call for each feed at each block, and the view would see what the update stores, which its check would not. |

That was reasoned, and not built.

**Cost.** That of bug 951. With 16 keys, a frozen adapter is known about 4 s after its first refusal, and the follower moves 2 s later. A source with no update call still cannot be judged.

**Test.** `TestAFollowerWithAFrozenAdapterMakesWayForPlainStops`.
