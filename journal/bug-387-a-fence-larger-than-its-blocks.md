# Bug 387: a fence signed more no-ops than blocks take in 60 s

**Fixed.** Seed 46 of `TestGuardedShardedSeeds` found it. It was not run on real processes.

**How it showed.** After a power cut, 16 lanes each owed 256 no-ops. Blocks took 118 every 2 s, so all of them needed 70 s, and the last lane's first nonce was late.

**Cause.** A fence was [paced by the quota](fence-within-means.md), and not by the room in blocks.

**Fix.** A lane keeps no more no-ops open than its share of 20 s of blocks, among all the cluster's addresses. That goes by the gas limit, so blocks that others fill can still take fewer.

**Test.** `TestAFenceSignsNoMoreThanBlocksTakeInTime` failed first. Seed 46 now passes.

## Seed 129

That seed failed at 20e0399c with a carrier's "no-op without cause". The judge was wrong. Its member had `retry_reverts` 1, and had reverted once in a history that a rollback lost. Its second revert rightly stopped its third carrier.
The judge now counts the reverts that a recovery has found. With only that change, the seed passes at that commit.
