# Bug 121: an endpoint that was behind on an orphan halted the chain

**Found** by the simulation, with `-endpoints -seed 12100998` at 359bf631. **Fixed.** The fix for [bug 66](bug-66-dead-chain-and-shorter-chain.md) caused it, so no release has it.

**How it showed.** The chain halted with "final block 6 was reorganised away, so ended orders may be wrong". No final block had been undone. An operator who resumed the chain would have accepted the orphan.

**Cause.** A reorg replaced blocks 6 to 8, and the new block 6 became final at height 10. One node still showed the old block 8. A new follower could reach only that node, and `min_endpoints` was 1.
Since bug 66, a follower whose head is below the store's shows that block, in case the chain has become shorter. The ledger then walked down to the fork and found it below the final block.
That node did not call block 6 final. It was only behind.

**Fix.** Such a follower shows no block at or below the final one (`follow/shorter.go`). My first thought was to halt only if the shorter fork has itself finalized past the fork point. That needs another read and a new field, and ends at nearly the same moment: when the fork has grown.

**Cost.** A true reorg of a final block to a shorter chain halts the chain only when it is as long as before, as in version 4. Nothing is signed meanwhile. A shorter fork that starts just above the final block is followed up to a second later.

**Tests.** `TestAnEndpointThatIsBehindOnAnOrphanHaltsNothing` failed first with the same words. `TestAShorterChainThatLostAFinalBlockGetsNoCallAndHalts` is the control. The seed passes. On real processes, an independent tester, a model, ran the control with anvil. The case itself has run only in the simulation.
