# What has been checked of version 8, and what has not

This page is of 2027-01-10, before the work on speed. All testers and readers were models.

## Still broken

- **The soaks fail their judges,** though they lost and doubled nothing in 7 million orders. See [bug 479](bug-479-early-noop-after-a-passing-failure.md).
- [Bug 591](bug-591-elections-prolong-a-refused-order.md) is a late trade, and bugs 582 and [518](bug-518-a-foreign-log.md) are wrong answers, inside the fault model. [Part of 376](bug-376-chain-that-had-not-started.md#lost-calls-that-nothing-shows) is a double beyond it.
- [CI](ci-side-by-side.md) does not fit in 15 minutes. Under its load, the guarded `mixed` scenario once gave no-ops to two carriers that were not stuck.
- Every cascade misses its target by the [baselines](honest-benchmarks.md). This build has not been timed in turn with 713c57ee.

## Shown on real processes

| Check | Result |
|---|---|
| The testers' scripts of the provider's rerun, and of bugs 503 to 510 and 515 | All exit 0 |
| Those that guard the checks: bugs 28, 34 and 222 to 224 | All exit 0 |
| The demo, and `R4` on Base with 2,000 orders, plain and guarded, just before bug 581's fix | No violation, and none lost |
| A tester of used keys, the upgrade, stops' terms and `append` | One double, which is mended, and bug 591 |
| A tester of steps, halving and `max_fee` | Six faults in steps, all mended |

A third tester found that the mends of steps and of used keys hold, as does bug 561's fix.

## Shown by no independent tester

- Bug 320's reason `undone`. After the reorg of a final block, a held order still read `confirmed` 25 s after the chain was resumed, under the warning `ends_undone`. That wait may have been too short.
- `fee_incomplete`, a corrected end's ID through a restore, and bug 562.
- The caps on gas, delegates, the wait for endpoints without a block override, and the learnt quotas.

## A second reader's objections, not yet mended

- The test of mixed builds now drops, cancels and replaces only urgent orders.

Nobody has checked the changes to the test of unordered sends, or to bug 581's two tests.

## Seen, and not traced

- A tenth of orders with a `max_fee` takes `R2` from 46 s to 68 s at 713c57ee.
- Seeds 164 and 180 of the guarded markets fail since [halving](halving.md), and 26 others of 300 did before.
- The soak sends no guarded, chained, appended or urgent order while builds are mixed.
- The tests have not been run on two cores since CI changed.
