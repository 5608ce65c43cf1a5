# Bug 507: one wrong endpoint and a power cut halted every chain of a shard

**Found by** an independent tester, a model. It was new in version 7. **Fixed.**

**How it showed.** One of Ethereum's three endpoints gave every used nonce one too high, and orders went on. After a power cut, both chains halted until that endpoint was mended. It struck one restart in four, and the first in my run.

**Cause.** After a restart, the highest pending nonce of any endpoint raised a doubt about the journal. The others then disproved that endpoint, so it counted as unheard. And a doubt was kept while any endpoint was unheard, so that it would [outlast its only witness](bug-215-rollback-beside-a-down-endpoint.md).
The race was whether a compared read exposed the endpoint before its pending nonces were read.

| Option | Verdict |
|---|---|
| Drop the doubt when its endpoint is disproved | It mends only lies that can be disproved. A node that keeps a dead transaction in its pool gives a pending nonce that nothing contradicts, and would halt the shard for ever. Not built. |
| Ask the endpoint for the transaction | No standard method finds one by its nonce. |
| **A doubt needs a quorum, and the fence settles what one endpoint alone shows** | Chosen. A lost call then wins its nonce and halts the shard, or can never run. |

The follower now reports how much of a pending nonce is unseconded. The leader takes that off, and off the account's own nonce, which is one endpoint's too. So the ledger's rules are as they were, and the fix works before the version is raised, once the leader and the follower run it.

**Cost.** After a rollback of every disk, a lost call that waits in one pool alone no longer halts the shard at once. If the fence replaces it, nothing runs twice, but no recovery begins. That was already so when that endpoint was down, and on chains that hide their pool. It belongs to [the limit of bug 375](bug-375-rollback-that-no-chain-shows.md).
`TestAHaltForALostCallInAPoolOutlastsThatPoolsEndpoint` demanded the halt on one endpoint's word. It now has the call in two pools, and `TestALostCallThatOnePoolShowsIsFenced` has the case of one.

**Tests.** `TestOneWrongEndpointHaltsNothingAfterAPowerCut` makes the race certain by slowing the honest endpoints, and looks for a halt at every step. All nine cases failed before. `TestNoLieOfOneEndpointStopsAChainAfterAPowerCut` tells every other lie.
On real processes the tester's case halted at its first restart before, and at none of six after.

**Why no judge saw it.** The simulation allows a halt while a node misleads it, and its lies last 15 s at most.

## A wide fence was dropped too soon

A development chain's window is fenced only while some pool is in doubt. When the doubt ended, the fence was dropped at once. But the fence's own no-ops end it: a lost call in a pool looks like the no-op that has its nonce. So a repeat could be signed on one lane while its lost call could still be mined on another. I found this by reading, and it applied to an endpoint that came back too.

| Option | Seed 94, whose limit is 78 s |
|---|---|
| Finish all 5,000 no-ops | 89 s |
| The leader waits for the nonces that were signed when the pools were read | 88 s, since the holders go on signing meanwhile |
| **End the fence at each lane's next nonce** | In time. It needs version 8, and at 7 the fence is finished. |
