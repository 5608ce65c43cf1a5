# Bug 1005: a story misses an outage on a chain that makes few blocks

**Open. Found by** an independent tester, a model, with [bug 716](bug-716-stories-that-named-a-wrong-cause.md), whose page had left it as it was.

**How it shows.** The endpoints hang, the price crosses a stop in the next block, and the chain then makes no block for 20 s. The stop fires once the endpoints are back, and its story has no `unread_ms`. No trade is affected.

**Cause.** An outage's length is bounded by the usual time of the blocks that were missed, so that a chain which merely stands is no outage.

**What was tried.** The first missed block's timestamp gives the true length, and passed in the simulation. On real processes it changed nothing, since an idle follower reports its readings before their blocks. A fix must hold the story back until that block is known, and no stop should wait for it.

**The other causes on that page are true** as the manual words them. A call that miners leave out for its tip is `stuck_lane`, and a check that is too slow is `no_verdict`. A chain that stands cannot be told from endpoints that are behind.

**Test.** `TestOpenBug1005AStopTellsOfAnOutageOnAChainThatMakesFewBlocks` is expected to fail.
