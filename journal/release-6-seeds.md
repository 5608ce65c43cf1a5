# The release's sweep of the simulation

The frozen code, 20d10ea6, ran 20,000 seeds that had not been run before. **Four failed.** None doubled a trade, lost a client's order or showed a false end. All four are traced below, and still fail. No judge or limit was changed for them.

## What ran

Each row's seeds begin 10,000 after the last's, from 640000000.

| Test | Seeds | Failed |
|---|---|---|
| `TestGuardedSeeds` | 5,000 | |
| `TestSeeds` | 6,000 | 1 |
| `TestGuardedShardedSeeds` | 1,000 | |
| `TestShardedSeeds` | 1,000 | |
| `TestPrivateGuardedSeeds` | 1,000 | 1 |
| `TestPrivateSeeds` | 1,000 | |
| `TestTreasurySeeds` | 800 | 2 |
| `TestUnbatchedSeeds` | 400 | |
| `TestSeedsWithManyKeys` | 400 | |
| `TestGuardedLastingFaults` | 600 | |
| `TestGapsFillAmidFaults` | 400 | |
| `TestGuardedGaps` | 300 | |
| `TestPrivateGaps` | 300 | |
| `TestMarkets` | 400 | |
| `TestGuardedMarkets` | 400 | |
| `TestSeeds -endpoints` | 500 | |
| `TestSeeds -full 1 -slow 0.3` | 500 | |

That took 114 minutes of one core's time. The tests that print counts had 2.0 million orders, and 9,020 rollbacks of the stores. Full chains with 12 s blocks, where [most earlier failures](bug-87-model-chain-runs.md) were, had only a few hundred seeds.

## The four failures

| Seed | The judge said | Cause |
|---|---|---|
| 640012741 | Orders ended 66 s after the faults, against 60. | A `max_fee` under the miners' floor blocked a lane twice: [bug 213](bug-213-max-fee-under-a-floor.md). |
| 640040559 | A carrier got its no-op after 23.25 s, against 25. | It had waited 25.3 s. The judge leaves out eight blocks whose base fee was over the ceiling. The lane changed hands during those, and its clock did not leave them out. See [bug 87](bug-87-model-chain-runs.md). |
| 640060210 | Orders ended after 61 s. | A signer refused a top-up for the daily cap. It had probably counted the one before, which was withdrawn without reaching the journal. The leader withdraws an unsigned one after a minute, as it is meant to, which is past the judge's limit. No client's order was still open. |
| 640060466 | A top-up ran, and is not confirmed. | A rollback lost it, and the new leader's file lacked its chain, so it was never looked up: [bug 211](bug-211-leader-without-the-chain.md). |

## Before the freeze

The same mix ran on 25,000 other seeds.

| Commit | Seeds | Failed |
|---|---|---|
| 3bc6da87 | 5,000 from 610000000 | None |
| ef5c6c4d | 10,000 from 620000000 | 620050313, private: calls that revert only in a block held its one lane for six minutes, which is [bug 188](bug-188-reverts-that-no-check-shows.md). Its story also showed [bug 206](bug-206-offer-climbs-behind-gaps.md), now fixed. |
| 79b5fe07 | 10,000 from 630000000 | 630020193, guarded on two shards: a recovery never ended. That was [bug 210](bug-210-refused-noop-never-raised.md), now fixed. 630030247, two shards: a no-op came 0.5 s early. A new holder counted blocks from the attempt's stamp, which was that much older than its commit (bug 87). |

## Older seeds

| Seed | Cause |
|---|---|
| 730030 of `TestGuardedMarkets`, at 013f2c06 | A carrier of 44% of a block fitted in none of six, which took other calls of ours, many at the urgent tip. Its lane judged it queued behind our own, where a raise would only outbid ourselves. So it got no raise and its clock stood. The judge counts that as a gap. It stays under bug 87. |
| 9104289 of `TestGuardedSeeds` at 6650102c, and 2156 of `TestSeeds` | Bug 213. 2156 passes at 892d5754, but 9104289 shows that the fault is older. |
| 1006 of `TestGuardedShardedSeeds`, at 542052d8 | A try was void in a final block, and its order was then revised. A reorg of that block ran the try, whose terms were gone, so the order confirmed with the later revision. That is outside the fault model, and the guarantees now say so. |
| 7231 of `TestSeeds -endpoints` | [Bug 212](bug-212-passed-after-an-outage.md), whose cause is only likely. |

## A send after a cancellation

The [outside record](release-6-record.md) with seed 9201 saw a carrier reach a relay 1.17 s after its member's cancellation was answered 202. It had been mined 0.28 s before that answer, and the chain had then restarted.
When a nonce's sends get no answer, its lane sends its last mined transaction again, to tell an outage from a refused call. The record fits that: three lanes' last mined transactions arrived within a millisecond, each beside its next nonce.
No promise is broken, since a 202 says that the call may still run, and it had. Nothing was changed.
