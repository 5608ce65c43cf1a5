# The loosened judges, read for version 9

A judge that is changed after a failing run must stay as strict as the promise. A second reader, a model, which wrote none of them, held each such change of versions 8 and 9 against the guarantees and the manual at 97159673.

## Looser than the manual, and tightened

None of these then found a fault in Kestrel. Those with a † have a planted violation.

| Judge | What it let through | Now |
|---|---|---|
| The soak's early no-op † | Any build could give an unfired stop its no-op after 5 s until the upgrade ended. That was version 7's rule, and an upgrade now starts from 8. | 25 s for every build |
| The soak's `judgedEnds` † | Any reason, for a lost try in a carrier that no node saw | The reason must be possible for an unsent try of that order. |
| The soak's load | No chained, appended or urgent order, and no webhook, while builds were mixed | They begin before the upgrade. Watches still begin after it. |
| The audit's `overhead` † | It counted an order's gas limit twice, and its used gas even with no conditions. So it missed a `fee_limit` that came a try too soon. | The manual's sum |
| The audit's `checkTold` † | Any fault, even a node's death, excused a wrong block, value or time. | It needs a fault of an endpoint, or of a store's clock. |
| The simulation's stories | None was judged after a rollback, or in a world that began at version 8. | All are. Two new seeds then failed, since the judge counted readings that the rollback had lost. It now forgets those. |
| Its `readingSaved` † | A reading that a leader heard and dropped passed for an outage. | Only one that is lost with its leader does. |
| Its runs' cancellations † | A block from before the stop was placed owed nothing, and so excused one. | The block may be no older than the run's terms. |
| Its `hasDisowned` † | A lost block disowned a run for good. | For `max_head_age` after its loss. The block of the run's own trade still counts, since the carrier is then of no use to it. |
| Its lifts † | A stop that had reverted, and then fired under the suspension, might be spared. | It must be cancelled. |
| The markets' `stranded` | A rise of fees excused no-ops from before it. | Only later ones |
| Two tests of unfired stops | A no-op from 20 s on, and a lane that was blocked for 30 s | 22 s and 27 s. Kestrel takes 25.5. |
| `TestALostSecretLetsNoKeyRunAgain` | It resumed its lane without asking that it had halted. | It asks. The manual says that a no-op without a mark keeps its lane halted. |

## As strict as the promise

| Change | Why |
|---|---|
| The soak's `justLapsed` | The manual gives `delayed` to a call that was not sent for want of a passing check. The judge demands the whole 25 s, and no earlier chance. |
| Its `revertedBehind` | A revert has no effect, and the manual has such a member tried again. It needs a place behind others, and a refusal that the prices explain. |
| Its `usedTicketBy` | The guard skips that member on that branch, so its condition guards nothing. |
| Its leaving out the guards' owner | That key is not Kestrel's. |
| The audit's `lapsedAt` | The manual ends a try whose nonce is used for good. Only a no-op in a final block counts. |
| `outwaitedUnverifiedBytes`, and the three tests that were reversed | They state the manual's 30 s for a feed with no update call, from both sides. |
| Three tests of a true high tip, and the halt that needs two pools | They state what the manual says. It promises less there than version 7's did. |
| A lost top-up that a leader without its chain does not look up | The promise is the daily cap, whose rule has no excuse. Such a leader begins no top-up. |
| The record of a lane's reads, for bug 950 | It notes only a read that was answered at that block. The check is still worked out again on the blocks that the journal names. |
| The exemptions in the ledger's test of constants | The four pace sifts. The ledger uses none, in this build or the last. |
| The outside checker's rule on an adopted order's terms | It is the manual's, and needs a restore. The reader saw only its description. |
| `TestOnlyOneEndpointIsProbedAtATime`, and two tests of a tight `max_fee` | The first still asks that every limit grows. The others pay the overhead that the manual states. |
| 0.9 of a quota's share, and a large carrier's third run | Each is a cost of [the work on speed](plain-batches.md), and the manual promises neither figure. |
| The leader's pacing in the rig of `internal/chain/quota` | A copy proves nothing of the leader, but the simulation's tests of quotas run the real one. |
| Spells of strain | They change no judge and draw no random number. But no storm was shown to put an order behind scouts, so `TestOrdersBehindScoutsAreSignedWhenALateBlockComes` now does, also with an election and a dead holder. |

## Still looser

| Judge or test | Why it stays |
|---|---|
| Early no-ops for size, in the audit and the simulation | Since [bug 906](bug-906-an-early-noop-with-no-cause.md) both ask for 3 s. But the manual now gives most carriers 10 s, which only scripted tests hold, and the audit does not ask that the blocks had room. |
| The sweep's lost tries, and C3's time | They are [bug 385](bug-385-a-price-between-the-ceilings.md), which has no fix. Its expected failure asks for the promise. |
| Storms send no suspension without a position | That is [bug 1004](bug-1004-a-late-request-without-a-position.md). |
| Bug 194's test has only orders with no trigger | Stops have a test that passes. The rest [is open](bug-194-sound-order-in-a-failing-burst.md). |
| The plain soaks behind quotas give gas limits | That is a lighter load than the default, which is [bug 772](bug-772-plain-orders-outrun-three-quotas.md). |
| `TestGuardedStopsShareAPaidUpdate` has a `max_check_age` of 10 s | At the default it would time a busy host. So it cannot show that late checks split a batch. |
| The soak drops the reasons of carried tries that an order gave up | The audit judges those, but only for orders from after the restore. |
| Any run may blame its `source` | The simulation keeps no record of when a resolver gave nothing. |
| The twins of the watches' judge always have a trigger, and never a `max_fee` | The model's resolver gives no fee limit. Not built. |
| In `test/mixed_test.go`, only urgent orders are dropped while builds are mixed | Normal ones, plain and guarded, are dropped and cancelled across the raise, and the soak has them throughout. |
| The race detector misses the second after an exit | The process has done its work by then. |

## What was run

- **The simulation** passes whole, and with `-seed 5000 -seeds 600` in its plain storms and those of lifts and watches. Its usual plain and guarded storms and markets also pass with a leader that is always strained.
- **The audit** passed eight short fault scenarios on real processes: `mixed` four times, of which two were guarded, `deep-reorg`, `restore`, `paused-leader` and `restart-pending`. Nothing shows that one of them reached `overhead`.
- **One soak of five minutes** began on 70a418de with the new load, on three starved cores. **It failed, by a fault of the soak.** A reorg dropped one chain's new guard 0.3 s after `guard deploy` had printed it, and the soak skips the manual's `guard verify`. Kestrel held that chain's guarded orders under `guard_unverified`, so they never ended. No other rule was broken, but for the watched stops that waited likewise. The soak now verifies each new guard.

## A reading of a block from before the stop

Seeds 820034 of `TestShardedSeeds` and 1120227 of `TestGuardedSeeds` failed at 38a52f02, on `unread_ms`. In both a stop was placed during an outage. The first report after it was of a block that the chain had left before that, by about 6 s and 0.5 s.
The judge ended the outage there, and Kestrel at the next report, 0.4 s and 0.6 s later. Kestrel was right: no block of the stop's life had been read.
The judge now passes over that one report, for such a stop alone. `TestTheCheckerTakesAnOutdatedReadingForEveryStopThatItsBlockConcerns` holds it to that.

## The arguments that no fix exists

The reader also tried to break 19 of those. Three held, for bugs 53, 78 and 385, which [the known issues](../docs/known-issues.md#no-fix-exists) list apart.
The others hold for a part at most: 65, 105, 169, 188, 194, 341, 346, 350, 452, 453, 457, 520, 751, 771, 772 and 1004. Each bug's page says why, and names a fix to try.
The commonest mistake was to show that two states look alike, and to stop there. One plan can often suit both, or a cheap probe can tell them apart.
