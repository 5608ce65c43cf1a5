# Bug 83: the simulation was kinder than the world

**Found** by models that read the checks against the promises. **Partly fixed.** Each leniency was added to end a false alarm, or to keep the simulation small, and hid real faults too.

| Leniency | State |
|---|---|
| It deleted the lies that would pass, and always drew `min_endpoints = 1`. | Fixed with [bug 24](bug-24-one-endpoint-believed-alone.md). |
| Its disk took keys that the real one refuses. | Fixed with [bug 6](bug-06-repeated-attempt.md). |
| No random run leapt. | Fixed for the ledger with [bug 5](bug-05-restart-after-leap.md). The whole cluster leaps in the scripted cases of `leap_test.go`. |
| It asserts no gap while faults are on, and healing restarts the 60 s. | Fixed. A gap is timed while faults are on, unless one hampers its lane, and healing restarts nothing. |
| A reorg of a final block excuses gaps and `after` on its whole chain. Healing also shows the miners' hidden tip floor. | Fixed in part. It excuses no gap, and `after` only for the orders that it undid. The tip floor is open. |
| It has one shard and at most four keys. It has no real disk, JSON-RPC adapter, forced recovery or drifting monotonic clock. | Open. |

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

## What is left

- **Not tried.** A line of reopened nonces may take over 60 s in all, which is [bug 80](bug-80-beyond-the-fault-model.md)'s long gap. `TestOpenBug83TheCheckerNoticesASlowLineOfReopenedNonces` is expected to fail.
  After such a reorg, healing also ends the miners' tip floor.
- **Not tried.** One shard and at most four keys. The checker has one log and one set of lanes throughout, so a second shard means rewriting most of it. Tests on processes have several shards.
