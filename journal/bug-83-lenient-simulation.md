# Bug 83: the simulation was kinder than the world

**Found** by models that read the checks against the promises. **Fixed,** within the limits at the end. Each leniency was added to end a false alarm, or to keep the simulation small, and hid real faults too.

| Leniency | State |
|---|---|
| It deleted the lies that would pass, and always drew `min_endpoints = 1`. | Fixed with [bug 24](bug-24-one-endpoint-believed-alone.md). |
| Its disk took keys that the real one refuses. | Fixed with [bug 6](bug-06-repeated-attempt.md). |
| No random run leapt. | Fixed for the ledger with [bug 5](bug-05-restart-after-leap.md). The whole cluster leaps in the scripted cases of `leap_test.go`. |
| It asserts no gap while faults are on, and healing restarts the 60 s. | Fixed. A gap is timed while faults are on, unless one hampers its lane, and healing restarts nothing. |
| A reorg of a final block excuses gaps and `after` on its whole chain. Healing also shows the miners' hidden tip floor. | Fixed in part. It excuses no gap, and `after` only for the orders that it undid. The tip floor is open. |
| It has one shard and at most four keys. It has no real disk, JSON-RPC adapter, forced recovery or drifting monotonic clock. | Fixed for shards and keys. The rest is left to tests on processes. |

**Fix of the fourth row.** `hampers` in `hampered_test.go` says whether a lane lacks something that it needs: a majority of stores, a signer, an executor, two sound endpoints, funds, or leave to act.
It looks at the faults that were injected, and never at whether Kestrel has noticed, so a slow election or takeover counts in full. Most random runs end their faults within 60 s,
so `TestGapsFillAmidFaults` keeps killing and pausing nodes, and making one endpoint of three lie, until a line of shunned calls is cleared.

**Tests.** `TestTheCheckerNoticesAGapUnlessAFaultHampersItsLane` plants a gap of 120 s with no fault, a dead signer and a dead leader. The old checker said nothing of the first, which was this bug's open test.
Both ends of any cut link once counted as unsound, so a cut between one follower and the signers excused a gap. A lane is now hampered only if no majority of stores, signer and executor all reach each other.
That test has cases for this, and for a gap across a healing. The checker also asks 25 s of standstill before a call is given up, where it asked 20. With all of that, 1,200 new seeds passed.

**Fix of the fifth row.** A lane that such a reorg had undone was excused for the rest of the run. Now each reopened nonce has 60 s of its own, and every other nonce the usual limit.
`TestTheCheckerNoticesAGapAfterAReorgOfAFinalBlock` takes over the open test, and `TestTheCheckerNoticesAReopenedNonceThatStaysOpen` shows that such a nonce has only 60 s. 1,200 seeds with that fault and faults of tips made more frequent, 2,525 such reorgs in all, passed.

**Tried, and not kept.** Asserting the limit whatever the faults failed seven scripted tests. The first `hampers` failed three: in one no check can be read, in one no key signs,
and in one miners take not even a no-op for five minutes. The first two are now part of the rule, and the third says so itself.
It also raised false alarms on 12 s blocks, in 4 of some 600 seeds of `-full 1 -slow 0.4`: each reorg added its blocks to a lane's clock, so a run of 48 s had a gap of 72. The manual starts the 60 s at a reorg, and now so does the checker.

**Reopened nonces** no longer have 60 s each. The clause is deleted, so a line of them is one gap like any other. `TestTheCheckerNoticesASlowLineOfReopenedNonces` takes over the open test.

## Two shards

This page used to say that a second shard means rewriting most of the checker, which has one log throughout. That was wrong. The checker needs no change if there are two of it.
Each shard is a `world` with its own nodes, clients, faults and checker. They share the time, the chains and the record of the guard's tickets. So every rule holds for each shard, and a ticket that serves both is caught.
One shard draws the same numbers as before, so its seeds keep their runs.

Three things pass between shards, as they do through real executors and signers: news of outside transactions, vouches, and which keys a shard has ceded. I forgot the last, and no shard ever got a lane.
Four faults are new: a whole shard down, an executor that fails in both, a power loss in both, and a restore of both. Seeds draw up to 16 keys, as does `TestSeedsWithManyKeys` on one shard.

| Sweep | Seeds | Failed |
|---|---|---|
| `TestShardedSeeds` | 100 from 1, and 1,125 from 1000 | None |
| `TestGuardedShardedSeeds` | 100 from 1, and 800 from 1000 | 1006 and 1547 |

1547 was [bug 192](bug-192-held-for-a-late-revision.md). In 1006 a reorg of a final block revived a carrier whose member had since been revised. The old revision ran, and the order confirmed showing the new one.
That is beyond the fault model, and I changed neither the ledger nor the checker, so the seed still fails.

## What is left

- An executor has a host in each shard, so its two halves share no endpoints' state and no quota. They can also fail apart, which real ones cannot.
- Only the storm is told of two shards. The stories of markets and lasting faults have one.
- After a reorg of a final block, which is beyond the fault model, healing also ends the miners' tip floor, and the run has longer to settle.
