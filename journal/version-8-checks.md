# What has been checked of version 8, and what has not

This page is of 2027-01-10. The code was frozen at a4b84120, and only [bug 824's fix](bug-824-warming-disagrees.md) has changed the product since. All testers and readers were models.

## Still broken

- **Version 8 does not pass its own checklist: three of six soaks fail.** Their judges dispute the time or the reason of 16 stops' no-ops, which is [bug 778](bug-778-disputed-noops-of-stops.md). None lost or doubled an order.
- **[Bug 751](bug-751-other-mixes-of-members.md) is a wrong answer,** in version 7 too. A batched order can be confirmed with no trade, at a venue that hides a lack of gas. No fix that was thought of is both sound and cheap.
- **Without gas limits, the plain soak behind quotas cannot keep up** ([bug 772](bug-772-plain-orders-outrun-three-quotas.md)). The two such soaks below gave limits, as version 7's did.
- With `reverts_without_gas`, an election can cost a member a try ([bug 823](bug-823-an-election-forgets-the-wait.md)). A lifted quota is [found slowly](bug-771-a-lifted-quota.md). In [bug 611](bug-611-a-large-book-that-sifts-misjudge.md), some blocked stops trade later than in version 7.
- A request to suspend that names no position [still acts if it arrives late](bug-750-a-suspension-comes-back.md), as a bare pause does. No client sends one.

## Targets that are missed

[Performance](../docs/performance.md) has the figures, and [their page](version-8-figures.md) every run.

- **At default settings the cascade misses its main targets.** `R2`, `R4` and `R9` on Base, and `R2` on Nitro, are [bound by the providers' gas](gas-of-a-check.md). With [`reverts_without_gas`](declared-reverts.md) their waits meet them, and with `enforced` too the wait is about half the ideal's.
- `R2` on Ethereum is no quicker than in version 7. `R4`'s urgent orders miss with or without those settings. `R7` misses, and so does `R8` if its crowd fired before.
- Plain orders miss nearly everywhere: `R1`, `T1` and `T10` among them. The first release is still the quickest with those on a chain with room.
- `H3` takes [157 bytes for a key of 40](retention.md), for 100, and `H4` grew 1.116 times, for 1.1. `H1` and `H2` [ran at 25 and 30 million keys](catching-up.md), and nothing at 100 million.
- [CI](ci-side-by-side.md) does not fit in 15 minutes. The manual has [about 45,000 words](manual.md), for 38,000.

## The release's checks

| Check | Result |
|---|---|
| [Six soaks](soak.md#the-soaks-of-version-8s-frozen-code) of 30 minutes, with 7.2 million orders | **Three fail,** as above. They ran before bug 824's fix. |
| [An independent record](version-8-promises.md), checked against each promise | No violation in nine runs with 43,000 keys and 1,900 faults, three of them on the final code. One of its own rules was loosened after a run. It tried no partitions, and at most 80 orders a second. |
| Data of formats 1 to 7, and backups of 3 to 7, made by those builds | They open whole. Formats 1 and 2 had no backup. |
| An upgrade from 713c57ee under load, with plain and guarded tries open | Passes |
| That release's examples | They run, but for the script that the changelog names. |
| The demo in a fresh clone and installed, the packed TypeScript client, and the tutorial | Pass |
| The tests [on two cores](racy-tests.md#under-stress) | Every package passed but the simulation, which was not run so. They ran in three commands. |

## The new features

| Feature | Its independent tester | Not tried by one |
|---|---|---|
| A carrier's check | Over 5,000 orders. Three ways to a member confirmed with no trade, all in version 7 too: bugs 732 to 734. | go-ethereum, small quotas |
| Its [cheaper runs alone](gas-of-a-check.md) | Two testers, with about 2,600 members. One find, bug 824, is mended. | |
| `reverts_without_gas` | Two testers, with over 6,000 orders, watches and updates. Bug 817 is mended, and 823 is open. | |
| [Learnt quotas](bug-770-where-a-quota-went.md) | Two runs with elections and changing limits. No find. | |
| Enforced conditions | One find, bug 600, is mended. | Feeds across a failover |
| Blocked stops | About 9,600 stops through kills, reorgs and lies. Two finds are mended, but for bug 611. | Books over 1,200, small quotas |
| Watches | Two testers, with venues of their own. Eleven finds are mended, and so is bug 640. | go-ethereum, rate limits, a restore with two shards |
| Stories | About 45 ways to delay a stop. Six wrong causes or times are mended, by that tester. | Failing sources, stated quotas |
| The page | Chromium, with a shard down, a reader's token and hostile text. No find. | |
| Suspensions | The guide to a takeover made trades twice in two ways. It is rewritten, and a simulation follows it. Bugs 815 and 816 are mended. | Reorgs |
| Catching up | About 40 faults. It found bug 746, and its mender 747 and 748. Each loses data, in version 7 too. | Those mends, with five stores or S3 |
| Bases, the archive and retention | Over 100 kills, ten restores and 700 answers through shrinking. Its finds are mended. | Deep reorgs into shrunk orders, two shards with retention, S3's faults |

All 21 runs of the scripts for bugs 28, 34 and 222 to 224 exit 0 with the cheaper runs alone. One of bug 223's fails about one run in 36, on version 7 too: it allows 800 ms where a check lasts a second.
The tester's scripts for bugs 733 and 734 pass too. That for bug 732 still objects, since an order that passes only behind another member now fails its check, as a plain one would.
The script of bug 513 waits for an event that a blocked stop no longer sends, and passes without that line.

A reader ran 380 seeds of the simulation at version 7, and had 713c57ee replay their logs. All 191,181 entries had the same checksums and effects.
No tester tried the fixes of bugs 376, 516, 582, 591, 624 and 664 to 666 on real processes. The invariants of watches, blocked stops, stories and paced ends were written with their code or after it, and not before.

**Two rules of the design were not followed.** There is no second guard, and [a removed watch's runs are cancelled](watches-in-the-ledger.md).

## Tests and judges that changed

[Second readers](judges-read-for-version-8.md) have checked the changes, and tightened several. These were made after a failing run, and stand:

- The soak's judge allows `delayed` for a stop whose check fails just as its time runs out (9c00f082). One reader called that an excuse, and another found its tightened form stricter. The manual had not stated that stop's 5 s of grace, and now does.
- Bug 750's test now names a position, so it asks less than its expected failure did.
- The test of shared updates has a `max_check_age` of 10 s, since instrumented nodes needed most of the default. Its assertions are the same. [Other racy tests](racy-tests.md) now wait for what they had assumed.
- `TestOnlyOneEndpointIsProbedAtATime` reads a limit without its momentary easing.
- The manual's promise that a declared member loses no try now excepts bug 823.

Three more rules of the soak's judges were widened after the last soaks, and were taken out again.

The simulated markets now allow a bounded number of no-ops after 40 s between the ceilings, which is [bug 385](bug-385-a-price-between-the-ceilings.md). That came after a failing run.
Two tests of unfired stops allow 25 and 30 s, where they allowed 5 to 10, since [the early no-op is gone](bug-479-early-noop-after-a-passing-failure.md).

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
- Delegates, and the wait for endpoints without a block override.

## A second reader's objections, not yet mended

- The test of mixed builds now drops, cancels and replaces only urgent orders.

Nobody has checked the changes to the test of unordered sends, or to bug 581's two tests.

## Seen, and not traced

- One run of `R2` on Ethereum took 96 s on an early build.
- The soak sends no guarded, chained, appended or urgent order while builds are mixed.
- One or two of 300 seeds of the simulated markets give no-ops with no clear cause. One of 1,500 storms with shrinking left a gap for 60 s, behind a carrier that fitted no block.
- With one key, five seconds of empty blocks turned batching off for about a minute. Four keys were not affected.
- Behind a small quota, about 2,400 of 3,000 reverting stops were still queued after 190 s.
- With a shard down, `suspend list`, `suspend lift` and `watch change` time out.
- Earlier soaks' judge doubted a few reasons around a restore. Nine later runs did not show that again.
