# Bug 286: in a partial partition, a leader that can sign nothing keeps the lead

**Open.** An independent tester, a model, cut the leader from one signer, and the other signer from the executors. That shard signed 0 of 138 orders in 70 s, though its other stores reached everything. Two like pairs of cuts did the same. Nothing was lost, and `status` showed `no_signer` or `chain_unreachable`.

**Cause.** A leader hands over only if no executor or no signer at all is connected to it. It does not ask whether those are of any use.

**Test.** `TestOpenBug286ALeaderThatReachesOnlyAUselessSignerHandsOver`. No judge saw it, since the simulation demands progress only once its partitions have healed.

**No fix has been tried.** A leader with no fit executor could yield to a voter that reaches more nodes than it does. Without that comparison, a chain's outage would pass the lead round for ever.
