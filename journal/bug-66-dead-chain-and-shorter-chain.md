# Bug 66 (open): one dead chain after a restart, and a reorg to a shorter chain

**Found** in earlier work. The manual admits both. No fix was built, for lack of time.

**After every store restarts, a chain that is down stops signing on all others,** until it returns or an operator pauses it. An urgent warning says so.
The wait is deliberate: that chain may hold the only sign that the disks went back in time. A signer's word cannot replace it, since its file may have gone back too.
An executor that ran through the restart could vouch, but none does in a power cut, which is the usual case.
`TestOpenBug66ADeadChainStopsNoOtherAfterEveryStoreRestarts` shows it.

**After a reorg to a shorter chain, undone orders show as `included`** until the chain regains its height. No order ends wrongly, since those blocks never become final.
The follower takes a head below the store's cursor for an endpoint that lags. It would have to report one that two endpoints agree on, and whose hash differs from the store's.
`TestOpenBug66AReorgToAShorterChainUndoesAnInclusion` shows it.
