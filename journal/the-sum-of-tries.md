# An order is the sum of all its tries

**The problem.** Testers, all models, found seven bugs with one shape: [227](bug-227-bumped-after-its-last-revert.md), [228](bug-228-cancelled-after-expiry.md), [229](bug-229-lost-skip-tried-again.md), [230](bug-230-failed-though-a-try-ran.md), [231](bug-231-two-tries-one-max-fee.md), [244](bug-244-undone-fill-not-told.md) and [257](bug-257-endless-illegal-change.md).
Each rule looked at one try, or at one event, where an order had several.

**The rule,** from version 7. Each question has one place, which reads all the tries.

| Question | Place |
|---|---|
| May a carrier still be bumped or sent? | `restrainCarriers`, after every change of an order |
| What may the next try cost? | `order/budget.go` |
| Why does an order fail? | `reasonToFail` |
| How does it end after a final block's reorg? | `endByAllTries` |
| What do a lost history's tries leave it? | `lastLostTry` |

**Options.**

- *One function for the state of plain and guarded orders.* A plain order has at most one open try, and a guarded one is derived from a list. Moving plain orders onto that list would have kept the old code too, for version 6's logs. It was not built. `endTry` and `derive` stay apart, and share the rules above.
- *Stop carriers on events,* with a case for each new reason. That is what version 6 did. Reading the state instead needs no list of events, and mends open orders at the upgrade.
- *Stop mined carriers too,* in case of a reorg. That would cost a whole batch its carrier whenever its head reverted and was then reorganised. So only unmined ones are stopped, and a reorg asks again.
- *Record a revert as the order's `Failure` at once.* A reorg can take a revert back, and nothing takes a `Failure` back.

**What went wrong on the way.** Keeping every lost member read a mark past the last record of a carrier that had run out of gas. That panic would have stopped every store. `TestGuardedSeeds` met it in its 20th seed.
The first judge of no-ops lacked one of the rule's own causes, an outside transaction at another try's nonce, and failed 3 of 1,200 seeds.

## Suspicions that were checked

| Suspicion | Result |
|---|---|
| A default deadline is not in the carrier | True, by the ledger's test. A shared carrier could run an order 30 s late. It now holds that deadline, once it is within ten minutes: `TestACarrierHoldsADefaultDeadlineThatItCouldOutlast`. A distant one is left out, or no order could run on a test chain whose clock is an hour ahead. |
| Only plain tries call `claimIfSignedInVain` | True, and harmless. Claims ended with version 5, and both ways to end a try began with version 6. The call is gone. |
| A revised order shows a revision that did not run | True. See bug 230. |
| A lost no-op ends an order with `rearm: 0` | True. See [bug 298](bug-298-lost-noop-as-nonce-taken.md). |
| `Apply` panics on an observation of an unknown chain | No. `observe` returned before any change could be refused. |
| `derive` shows try −1 | No. `listAllTries` has just listed the try that it looks for. |
| `Newest` is asked of an order with no attempt | None was found. 1,600 seeds of `TestEveryOrderEndsAsTheLastForkHasIt` met no panic. They draw only well-formed commands. |
