# Bug 194: a sound order waits in a burst that fails

**Open.** Once 32 orders of a kind have failed, [the rest make way](failing-kinds.md) for other kinds. Nothing tells a sound order of that kind from its neighbours before its own check.
Behind 2,000 failing stops and 200 calls a second, one waited 50 s.

Checking the newest first would only choose another order to wait. Cheaper first checks would help all, as a carrier's are. Neither was built for plain orders.

The test is `TestOpenBug194ASoundStopPassesABurstOfItsKindThatFails`.
