# Bug 192: an expired order was held for a revision that came too late

**Found** by the [simulation of two shards](bug-83-lenient-simulation.md#two-shards), in seed 1547 of `TestGuardedShardedSeeds`, though one shard shows it too. **Fixed.**

A guarded order with `once` expired in its carrier, and its no-op became final during a recovery. Its client replayed a later revision. That could not be saved, so the ledger held the order until the revision was saved or refused for good.
After the recovery the revision was refused as `too_late`, since the order had had its only try. That answer did not count as a refusal for good. So no replay freed the order, and a held order does not expire. Nothing was lost or ran twice.

**Fix.** That refusal now ends the wait. `TestAnOrderThatHasHadItsOnlyTryAwaitsNoRevision` failed before.

**Not done:** ending the wait on any `too_late`. A signed order can be revised once its try is void, and must not go on under its old terms meanwhile.
