# Bug 295: after a restore, `fee_paid` fell to that of the last try

**Found by** an independent tester, a model.

**How it showed.** An order reverted and then succeeded. Its `fee_paid` was 10834447673088 wei, and 7853210834688 after a recovery.

**Cause.** The recovered order was built from one lost call alone.

**Fix,** from version 7. `Amends.LostPaid` sums a key's other lost calls and skips. It is part of what the earlier tries paid, in reads and events, whether the order ends or goes on.

**Test.** `TestARecoveredOrderHasPaidForAllItsLostTries`, and `TestALostTryCountsAsItDidInItsOwnHistory`, which compares that sum too.

**Rerun.** On real processes the fee is the same before and after.

**Why no judge saw it.** The judges add fees up only over the tries that an order lists.

**Cost.** None. Two fees are still in no order's sum. One is a lost no-op's, since a carrier's no-op names no member. The other is a lost skip's, if a try that the kept state had then confirms the order.
That part stays open: `TestOpenBug295ARecoveredOrderHasPaidForItsLostNoop`.

## Later

A plain order's no-op has its order's mark, so the ledger now keeps it, and adds its fee. It counts against no limit. The sum is also taken whenever an order ends, so one that is cancelled, expires or confirms by a kept try has its lost skips, if those are final by then.
`TestARecoveredPlainOrderHasPaidForItsLostNoop` and `TestAnOrderThatIsCancelledInARecoveryHasPaidForItsLostSkip` failed before. Neither was run on processes. After a recovery that found lost calls, each order's end costs two more reads of the state.

**No fix is possible** for a carrier's no-op with today's marks. Take two lost histories whose carriers had different members, and were each replaced. The carriers were never mined, and the no-ops have the same bytes. A mark has room for one name. A second reader, a model, confirmed that in the code.

For a lost skip that becomes final after its order has ended, nothing was built. The end's event has gone by then. A read could add the fee, but the stores cannot turn a mark back into a key, so listings would still differ from it.

Another tester then found that reads left the sum out if the order had no try. The tests had read only the ledger. `TestAnOrderWithNoTryShowsWhatALostOnePaid` reads the API's answer, and failed before.

## Version 8: say so

The sum cannot be made whole, so the order and its events now show `fee_incomplete` where it may not be. It is never taken back. A guarded order gets it in two cases:

- It ends during a recovery, when a lost skip may not be final yet.
- A recovery held it, or found it on chain, and the shard has seen a lost fee that names nobody. That is a carrier's no-op, a carrier that reverted whole, or one whose records stop early. The last two were not on this page before.

| Option | Verdict |
|---|---|
| Flag every order that met a recovery | A million resting stops would doubt their fees for good, after a recovery that found no such transaction. Plain orders' sums are whole. |
| Flag only on that evidence | An order that ends early in the recovery does so before the evidence is read. |
| Keep the evidence for each recovery | A key can be looked up after a later one. One bit for the shard errs on the safe side. |

A recovery from a state before version 8 may have passed such a transaction unnoted, so it counts as evidence.
A key that never ran, and is replayed only after the recovery, is a new order to the ledger. Its fee is whole from its new `accepted_at`.

**Tests.** `TestARecoveredOrderSaysIfALostNoopMayBeMissingFromItsFee` takes the place of the expected failure, and has the case without a no-op too. `TestAGuardedOrderThatEndsInARecoveryMayLackALostSkip` has the other rule.
Both judges object to the flag in a run that lost no history. Neither checks that an unflagged sum is whole after a recovery.
