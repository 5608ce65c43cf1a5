# What has been checked of version 8, and what has not

This page is of 2027-01-10, with the second guard, blocked stops, watches and suspensions built. All testers and readers were models.

## Still broken

- **[Bug 594](bug-594-parts-of-shared-work.md) was a wrong answer that came with the second guard.** It has since been mended, and that guard deleted.
- [Bug 640](bug-640-a-run-whose-data-moves.md) could miss a watch's trade, and has since been mended. In [bug 611](bug-611-a-large-book-that-sifts-misjudge.md), some blocked stops trade later than in version 7: 13.5 s for 2.4, beside 900 others.
- [The figures](cascade-figures.md) have the missed targets. Plain orders have gained little.
- [CI](ci-side-by-side.md) does not fit in 15 minutes.
- An order's story, the page's faults (bug 519), the page's buttons and all of history are not built.

## The new features

| Feature | Its independent tester | Not tried by one |
|---|---|---|
| The second guard | About 9,500 orders, and 6,600 through the move from version 7. Two finds confirmed orders with no trade, and one stalled them. All are mended, but for bug 594. | go-ethereum, quotas, shards, restores |
| Enforced conditions | One find, bug 600, is mended. Its last mend was not checked again. | Feeds across a failover |
| Blocked stops | About 9,600 stops through kills, reorgs and lies. Two finds are mended, but for bug 611. | Books over 1,200, small quotas, mixed versions |
| Churn | 5,600 stops, with no find | |
| Watches | About 3,700 trades through 400 reorgs and four restores. Eight finds, with a double and two unwanted trades, are mended but for bug 640. | The Aave and Morpho resolvers, feeds, upgrades |
| Suspensions | About 25,000 orders. Two finds are mended, and one of them could have doubled another keeper's trade. Their mends were checked only by the tester's scripts. | Restores, upgrades, reorgs, anvil |

Two finds in suspensions were mended later: [its counts left out a watch's runs](bug-686-runs-were-not-counted.md), and [one that matched nothing was accepted](bug-687-a-suspension-of-nothing.md).
No tester tried the fixes of bugs 376, 516, 582, 591 and 624 on real processes. The invariants of watches and blocked stops were written with their code or after it, and not before.

All 16 runs of the scripts for bugs 28, 34 and 222 to 224 exit 0 at 6cda6de6. One of bug 223's fails about one run in 36, on version 7 too: it allows 800 ms where a check lasts a second. At 1,300 ms neither build failed in 24 or more. The manual had not stated that second, and now does.
The script of bug 513 waits for an event that a blocked stop no longer sends, and passes without that line.

## Soaks

Five short soaks, of 4 to 10 minutes, lost and doubled nothing. **Three failed their judge as run, and the judge was changed each time.** No soak of full length has run, and none has suspensions or the move between guards.

| Failure | Change | Second reader |
|---|---|---|
| Six no-ops after 5 s, during an upgrade | The release keeps its own rule until the upgrade ends. | It cannot tell which build signed a no-op in that time. |
| A lost try whose carrier was never sent | An end records whether it named a carrier. That record could not be judged again. | None |
| 92 reverts behind other members, taken for effects | They pass only where the venue truly refuses the call. | Sound |

## Tests and judges that changed

- `TestASampleOfMixesIsClearedInTime` kept the first guard for its mix behind a quota, until that part of [bug 571](bug-571-lines-at-ten-calls-a-second.md) was fixed.
- Two tests of unfired stops allow 25 and 30 s, where they allowed 5 to 10, since [the early no-op is gone](bug-479-early-noop-after-a-passing-failure.md).
- The audit accepts a halving no-op that lost its race. The size tests compare with a second burst. A second reader found both sound.
- The simulation counts no lost revert of an earlier revision against a later one. That matches the ledger, but has no planted violation, and the manual does not say it.
- Nobody has read the changes to the scheduler's, the ledger's and the watcher's own tests.

On a starved machine, the demo's test timed out under the race detector. `TestASlipInTheAllowListHoldsStopsAndIsWarnedOfBeforeTheyFire` failed once, since the leader reloaded first and was briefly outvoted. That race is in the test, and is not mended.

## Earlier fixes, shown on real processes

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

- One run of `R2` on Ethereum took 96 s on an early build.
- The soak sends no guarded, chained, appended or urgent order while builds are mixed.
- The tests have not been run on two cores since CI changed.
