# Bug 83: the simulation was kinder than the world

**Found** by models that read the checks against the promises. **Partly fixed.** Each leniency was added to end a false alarm, or to keep the simulation small, and hid real faults too.

| Leniency | State |
|---|---|
| It deleted the lies that would pass, and always drew `min_endpoints = 1`. | Fixed with [bug 24](bug-24-one-endpoint-believed-alone.md). |
| Its disk took keys that the real one refuses. | Fixed with [bug 6](bug-06-repeated-attempt.md). |
| No random run leapt. | Fixed for the ledger with [bug 5](bug-05-restart-after-leap.md). The whole cluster leaps in the scripted cases of `leap_test.go`. |
| It asserts no gap while faults are on, and healing restarts the 60 s. | Open. Only the seeds with one lasting fault, or with a market, are judged during it. |
| A reorg of a final block excuses gaps and `after` on its whole chain. Healing also shows the miners' hidden tip floor. | Open. |
| It has one shard and at most four keys. It has no real disk, JSON-RPC adapter, forced recovery or drifting monotonic clock. | Open. |

**Test.** `TestOpenBug83TheCheckerNoticesAGapBeforeHealing` keeps a nonce unused for 120 s, with every node up, and the checker says nothing. Its control, `TestTheCheckerNoticesAGapAfterHealing`, plants the same gap in a healed world, where it is reported.

**Tried, and not kept.** I asserted the limit whether or not the world had healed. Seven scripted tests then failed. The two that I read hold a bump on purpose, with one of two endpoints out, which the manual allows.
The default seeds all passed, but that shows little, since most have faults for less than 60 s.

**What a fix needs.** A lane's clock must stop only for a fault that touches that lane, so each fault must say which lanes it touches. That is not built, for lack of time.
