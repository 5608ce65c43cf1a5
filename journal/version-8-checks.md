# What has been checked of version 8, and what has not

This page is of 2027-01-10, with stories, the page's buttons and history built. All testers and readers were models.

## Still broken

- **The cascade is slower than it was, and misses its main targets:** on Base `R2` takes 13.3 s where it took 11.5, and `R4` 25 s where it took 13. The second guard was [unsound](bug-594-parts-of-shared-work.md), and is deleted. Each member now has its trial alone too, so [the providers' gas binds](provider-gas.md). [The figures](cascade-figures.md) have each step.
- **The plain soak behind quotas [fails](soak.md#suspensions-and-the-move-between-guards),** at three loads. Its orders wait for minutes.
- [Bug 750](bug-750-a-suspension-comes-back.md) sets a suspension again after its lift. In [bug 611](bug-611-a-large-book-that-sifts-misjudge.md), some blocked stops trade later than in version 7.
- A check sees two states: with all the members ahead, and with none. [Other mixes](bug-594-parts-of-shared-work.md#what-it-costs) can still leave a member short of gas at a venue that hides it. [Bug 734](bug-734-cheaper-and-dearer-at-once.md) lasts until the raise to version 8.
- `H3` takes [157 bytes for a key of 40](retention.md), where the target is 100. `H4` grew 1.116 times in its one run at the default shape, for 1.1. `H1` and `H2` [ran at 10 million keys](catching-up.md), and nothing at 100 million.
- Plain `W2` on 250 ms blocks [misses its second](watches-in-a-cascade.md). `R1`, `R3`, `R5`, `R7`, `T1` and `T10` still miss.
- [CI](ci-side-by-side.md) does not fit in 15 minutes. The tests have not been run on two cores since it changed.

## The new features

| Feature | Its independent tester | Not tried by one |
|---|---|---|
| A carrier's check | Over 5,000 orders. Three ways to a member confirmed with no trade, all in version 7 too: bugs 732 to 734. | The last fix, but for that tester's scripts. go-ethereum, small quotas, postconditions, many tight `max_fee`s. |
| Enforced conditions | One find, bug 600, is mended. | Feeds across a failover |
| Blocked stops | About 9,600 stops through kills, reorgs and lies. Two finds are mended, but for bug 611. | Books over 1,200, small quotas |
| Watches | Two testers, with venues of their own. Eleven finds are mended, and so is bug 640. | go-ethereum, rate limits, a restore with two shards |
| Stories | About 45 ways to delay a stop. Six wrong causes or times are mended, by that tester. | Failing sources, stated quotas |
| The page | Chromium, with a shard down, a reader's token and hostile text. No find. | |
| Suspensions | The guide to a takeover made trades twice in two ways. It is rewritten, and no test follows it. | Reorgs |
| Catching up | About 40 faults. It found bug 746, and its mender 747 and 748. Each loses data, in version 7 too. | Those mends, with five stores or S3 |
| Bases, the archive and retention | Over 100 kills, ten restores and 700 answers through shrinking. Its finds are mended. | Deep reorgs into shrunk orders, two shards with retention, S3's faults |

All 21 runs of the scripts for bugs 28, 34 and 222 to 224 exit 0 at 1d73174b. One of bug 223's fails about one run in 36, on version 7 too: it allows 800 ms where a check lasts a second.
The tester's scripts for bugs 733 and 734 pass there. That for bug 732 still objects, since an order that passes only behind another member now fails its check, as a plain one would.
The script of bug 513 waits for an event that a blocked stop no longer sends, and passes without that line.

A reader ran 380 seeds of the simulation at version 7, and had 713c57ee replay their logs. All 191,181 entries had the same checksums and effects.
No tester tried the fixes of bugs 376, 516, 582, 591, 624 and 664 to 666 on real processes. The invariants of watches, blocked stops, stories and paced ends were written with their code or after it, and not before.

**Two rules of the design were not followed.** There is no second guard, and [a removed watch's runs are cancelled](watches-in-the-ledger.md).

## Soaks

[The soak](soak.md#suspensions-and-the-move-between-guards) now has suspensions, and replaces its guards. Of seven runs, **only one passed as run.** None doubled or forgot an order, but two ended with orders still queued, which the audit counts as lost. None was of the last code, or at 3,000 orders a second.

## Tests and judges that changed

[Second readers](judges-read-for-version-8.md) have checked most changes, and tightened six. These have had none:

- Those six, the simulation's allowance for paced ends, and its checker's view of shrunk orders.
- The soak's leaving out of the guards' owner, and its `--gas-limits`.
- With bug 733's fix: a guarded order's `max_fee` in `endsForAHopelessMaxFee`, 20,000 gas of slack in the test of enforced conditions, and the property test's control.
- The messages that the tests of `restore` and of the gate expect, bug 81's two tests, and the benchmark's reading of logs.

The simulated markets now allow a bounded number of no-ops after 40 s between the ceilings, which is [bug 385](bug-385-a-price-between-the-ceilings.md). That came after a failing run. The story's judge lets any stop blame `unread`, for any time.
Two tests of unfired stops allow 25 and 30 s, where they allowed 5 to 10, since [the early no-op is gone](bug-479-early-noop-after-a-passing-failure.md).
The simulation counts no lost revert of an earlier revision against a later one. That has no planted violation, and the manual does not say it.

`TestASlipInTheAllowListHoldsStopsAndIsWarnedOfBeforeTheyFire` has a rare race of its own, which is not mended.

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
- One or two of 300 seeds of the simulated markets give no-ops with no clear cause. One of 1,500 storms with shrinking left a gap for 60 s, behind a carrier that fitted no block.
- A lifted rate limit still holds stops for 28 to 37 s, since a learnt quota is probed slowly.
