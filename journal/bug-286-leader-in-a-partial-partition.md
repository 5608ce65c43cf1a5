# Bug 286: in a partial partition, a leader that can sign nothing keeps the lead

**Found by** an independent tester, a model. It cut the leader from one signer, and the other signer from the executors. That shard signed 0 of 138 orders in 70 s, though its other stores reached everything. Two like pairs of cuts did the same. Nothing was lost, and `status` showed `no_signer` or `chain_unreachable`.

**Cause.** A leader hands over only if no executor or no signer at all is connected to it. It does not ask whether those are of any use.

**Fix.** Each store reports how many executors and signers it reaches. A leader hands over if, for 2 s, no executor could work one of its chains while another voter reached more nodes. The lead only moves to a higher count, so a chain's outage cannot pass it round.
Comparing names in place of counts was rejected: two stores that each lack another node would swap the lead for as long as a chain is down.

**Test.** `TestALeaderThatReachesOnlyUselessNodesHandsOver` failed before. `TestADeadChainDoesNotPassTheLeadRound` holds the other side. No judge saw it, since the simulation demands progress only once its partitions have healed.

**Rerun.** On real processes, all three pairs of cuts signed every order during the cut: 240 of 240.

**Cost.** A chain's outage can cause one needless handover, if the leader also lacks a node. A store of version 6 reports no count, and is not chosen.

## Voters that reach as many

If the other voters were cut from as many nodes as the leader, it stayed, though theirs were of use and its own were not. So stores now report names after all.
After 10 s without holders, the lead goes to the next voter by name that reaches an executor which this one does not. A signer counts too, while an executor here cannot sign.

That is the swap that was rejected above, but slow. It now needs a dead chain, and every voter cut from an executor that another reaches. It then costs a handover every 10 s, which is less than a shard that signs nothing.
Two more cases of `TestALeaderThatReachesOnlyUselessNodesHandsOver` failed before. They were not run on real processes.
