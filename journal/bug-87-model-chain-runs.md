# Bug 87: runs on model chains fail or are eased, and CI makes few

**Found** in earlier work ([full-chain-figures.md](full-chain-figures.md#at-bbe1ebb), [simulating-full-chains.md](simulating-full-chains.md)). **Partly fixed.**

| Fault | State |
|---|---|
| CI did not run the last release. | Fixed. `.ci/run` builds it, and upgrades from it. |
| CI plays only two scenarios on a model chain, both on Base's. | Open. On 12 s blocks each takes minutes. |
| Scenarios on model chains are eased: finality is 8 blocks and is mined ahead, rates are cut, and the lies `final` and `omit` need no warning. | Open. A full run now has the model's finality, from 8 blocks up to Ethereum's 64. |
| `paused-signer` failed on Ethereum's model with seed 1168817051, and `poor-endpoint` with seed 437662517. | Both pass in full with those seeds at e28200c, once each. Neither failure was traced, so that does not show that its cause is gone. With both endpoints a block behind their sockets, a recovery still took 72 s, and the longest that a ready order waited in that run was 89 s. |
| The simulation's seed 3641729 made an orphan final, and 7 of 6,000 seeds failed with `-full 1 -slow 0.4`. | None was traced, and those seeds draw other runs on today's code. New seeds were swept, as below. |

**Sweeps of `TestSeeds`,** with no lie filtered out. The code was changing, so they are of three commits.

| Commit | Flags | Seeds | Failed |
|---|---|---|---|
| d0eabd3 | `-endpoints` | 20,000, from 7000001 | None |
| d0eabd3 | `-full 1 -slow 0.4` | 3,100, from 8000001 | 8001001 |
| 0a0eec6, with the checker of 397ad32 | `-full 1 -slow 0.4` | 3,000, from 8100001 | None |
| The same | None | 5,500, from 9000001 | 9000851, 9004183, 9004599 |
| c7bab52 | `-endpoints` | 3,000, from 7100001 | None |

Between the first two commits, five of 1,850 seeds raised the false alarm of [bug 83](bug-83-lenient-simulation.md), and all five pass since. The other four were traced on the commits where they failed.

- **8001001.** A normal order passed an urgent one. One address had lost its rights, and the urgent order's call had reverted from it. When they returned, that lane took the normal order, while the urgent one waited for room in the other. That is [bug 56](bug-56-urgent-orders-wait.md).
- **9000851** was [bug 117](bug-117-doom-on-an-undone-order.md), which is fixed.
- **9004183** took 62.5 s. Miners wanted a higher tip than endpoints suggested, and its only lane signed three orders whose limits were under that. The last came after the first was cleared, so two waits of 25 s followed each other.
- **9004599** took 65 s. Two EIP-7702 delegations had each used a nonce, and the ledger believes each only after 15 readings, so the recovery ended after 35 s. Then one such order held its lane for 25 s.

In those two, no gap lasted over 31 s. They pass the simulation's own limit, that every order ends within 60 s of the healing, by waits that are each allowed, as in [bug 47](bug-47-gaps-without-a-bound.md#seven-slow-recoveries). I changed neither the waits nor that limit.

**Three more of 7,000 seeds failed at 359bf631.**

- **12100998** with `-endpoints` was [bug 121](bug-121-behind-on-an-orphan.md), which is fixed.
- **12200783** with `-full 1 -slow 0.4` left a gap for 60 s, and the fault was the simulation's. Healing set a node's lag to zero, but left the imports that the lag had already put off.
  The only node stood at block 2 or on an orphan from 36 s to 84 s, while the checker took it for sound from 48 s. I could have told the checker to excuse that time, and did not: healing now makes the node catch up, and the checker is unchanged.
  `TestHealingEndsANodesLag` fails without that.
- **12001593** took 68 s, in the way of 9004183: orders whose `max_fee` was under the miners' tip each held the lane for 25 s.

**Three of 26,000 failed at 7e55c50f:** 20,000 with `-endpoints` from 41000001, and 6,000 with `-full 1 -slow 0.4` from 40000001. **Four of 6,000 failed at 0dbe83ed,** with no flags, from 42000001.
Shorter sweeps found two that showed bug 128, and 33606, 9230 and 22000281. All were traced. These four are mended:

- **42001708** gave a call its no-op a block early. News of the block on which it was checked came after its signature, and that block counted against it. The lane is fixed ([bug 32](bug-32-time-without-a-chance.md)).
- **42002193** had a rightful trial of a tip. The checker went by the journal's date, which a leader had set ten days ahead while the time was disputed. It now goes by the true time. That date led to [bug 131](bug-131-misdated-stop.md).
- **42001015** was the checker's mistake. It took a failed check for one that rested on an exclusive order which was not final. But that order was signed after the checked block, in which a delegation had used its nonce.
  Only that case is now let through, as `TestTheCheckerNoticesAFailureThatRestsOnAnOpenTurn` shows. I first took it for a bug of the scheduler.
- **41002235** never settled, by a fault of the simulated client. It sent one key with two contents, and in two rollbacks each was once refused as a conflict, so it replayed neither.
  It now replays what the kept history has saved. With that change alone the seed passes at 7e55c50f.

With those changes and the stricter rules of bugs 83 and 86, 1,500 seeds from 51000001 passed, and 500 with `-full 1 -slow 0.4` from 52000001. That is too few to show a lower rate of failures.

Healing ends a node's lag at once, so `TestANodeThatCatchesUpSlowlyCostsNoOrder` has one work through its backlog before that, under load and amid reorgs. 300 seeds of it passed.

**At 643c5a92, 5 of 6,000 failed** with `-full 1 -slow 0.4` from 50000001, which is one in 1,200, and none of 20,000 with `-endpoints` from 51000001.
All five are faults of the product on 12 s blocks. Two are long gaps, which are in the table below with 8636. In 50003869, 50004199 and 50005953, a call that waited for its tag got its no-op after 24 s, not 25 s.
With the one rule that it breaks lifted, in a copy of the checker, each of the six runs to its end and passes the audit: nothing is lost or runs twice.

To see what the fixes of [bug 132](bug-132-no-ops-in-turn.md) had caused, I played each with `slot/overdue.go` as it was before e590fb0f, and as it was before 3cd2e650.
The three early no-ops pass with both, and their stories first differ at that no-op. So **3cd2e650 causes them,** even as 071f20fe narrowed it, and e590fb0f does not. The three long gaps fail alike with all three versions. That commit was then undone, and the three early no-ops are gone. At ba74d6e4, only the two long gaps of the same 6,000 seeds fail.

## What is left

| Seed | Cause | State |
|---|---|---|
| 33606 | A no-op came 1 s early. The chain halted for 2 s, and a lane counts a block as up to 1 s longer than usual. | Not tried. A lane cannot tell that from late news of a block, and counting less would put the 60 s at risk. |
| 9230, with `-full 1 -slow 0.4` | A no-op came a block early, for a call that the policy forbade. That block's fee was over the ceiling, which an operator lifted just before the lane heard of it. | Not tried. The lane would have to know each block's ceiling. The call had waited for 35 s. |
| 42002033, and 12001593 before it | The run settled in 63 s. A fence waited about 20 s until the ledger believed a delegation, and then a call that could not be raised held its lane for 25 s. | Not tried. Each wait is allowed. |
| 40000429 and 40002211, with `-full 1 -slow 0.4` | A gap reached 60 s on 12 s blocks. Miners skip any transaction four times in ten, and skipped a no-op at its ceiling three times in a row. One block was lost before that: in the first no node was answering, and in the second the holder died as it raised the no-op, and the next waited for a block of its own. | No fix is possible for the skips. A raise at once after a takeover was not tried. My first reading, that a lane raises only once in two blocks, was wrong. |
| 8636, with `-full 1 -slow 0.4` | A gap lasted 72 s by the checker's count. The call's tip was under the miners', and its precondition had turned false, so it could not be raised. The lane heard of only every second block, and was restarted by elections and a pause, so the failure was not confirmed before the sixth block. Its no-op then began under the miners' tip too, and lost a block. Meanwhile the lane said that it waited for a check or a signature. | Not tried. Why the news of blocks came late was not traced. |
| 50003778, with `-full 1 -slow 0.4` | A gap reached 60 s. Miners wanted a higher tip than the lane offered. Four calls in a row could not be raised: one reverted, one had expired, one's trigger was false, and one's precondition failed while it waited for its tag. Their no-ops came in turn, and three of them began under the miners' tip. | Not tried. |
| 50003908, with `-full 1 -slow 0.4` | A gap lasted 84 s by the checker's count. After a reorg, a call that waited for its tag held the lane for three blocks. Behind it stood one whose limit on fees was under the miners' tip. That one was not given up with the line: it had a trial of its own, and then its no-op began too low as well. | Not tried. |
| 22000281, with `-endpoints` | A rollback lost a probe, whose lane then stayed halted. | Fixed: a lost no-op [has its mark](looking-up.md). `TestASelfSendKeepsItsLaneHaltedUnlessItHasOurMark` |

The last three gaps are of the kind that [bug 47](bug-47-gaps-without-a-bound.md#seven-slow-recoveries) describes: waits that are each allowed follow one another. They break the promise of 60 s all the same.

More scenarios on model chains in CI, and a rollup's real finality, were **not tried**.

**Tests.** Each of these seeds has a test of its own, such as `TestOpenBug87Seed33606Passes`, but for 12001593 and 42002033, which take longer. `TestOpenBug87AScenarioKeepsTheFinalityOfItsModelChain` shows the easing: 64 blocks, where Base's model has 6,000.

## With one clock

The eight pinned seeds draw other runs since [the clock](one-clock.md), and pass, which shows nothing. They are kept as ordinary tests. These are new sweeps, while the code was changing. Only failures over gaps and no-ops are listed.

| Flags | Seeds | Failed |
|---|---|---|
| None | 9,000 | None |
| `-full 1 -slow 0.4` | 800, from 50000 | A new holder counted a block that the last had excused, which is fixed. One gap lasted 60 s: with 12 s blocks, a no-op was still unmined after one raise. I did not find why it got no second. |
| The same | 2,000, from 60000 | Two calls that waited for their tags got no-ops after two blocks of 12 s by the judge's count, where three are due. |
| The same, after the last changes | The same 2,000 | None. No change was aimed at those two, so their seeds may only draw other runs. |
| The same | 500 from 60000001, and 1,800 from 60001001 | Four. In 60001480, 60001705 and 60002702 a call got its no-op after 24 s, and in 60001873 a gap lasted 60 s. [A later sweep](version-6-sweep.md) traced the second and the last. |

`stuck-noop` on Arbitrum's model, which CI does not play, fails its own limit of 30 s: the no-op came after 36 s. The sequencer holds each send, and each holder needed three such waits before its clock ran. Those now count, and it passes.

Of 3,000 plain seeds from 1000, one gave a no-op after 22 s, behind a dozen reorgs (3718). That was not traced.

A later sweep with `-full 1 -slow 0.4` failed 7 of 4,000 seeds from 70000000, all with 12 s blocks. Later code draws other runs from them.

| Seeds | Cause | State |
|---|---|---|
| 70000556, 70001330 | A late block counted for 13 s, so two made 25 s. | Fixed: a slow block counts for at most a quarter of a second more. |
| 70003568 | A no-op was taken to queue behind other lanes' calls, though it fitted. Then a sound call stood between two stuck ones, as in [bug 33](bug-33-no-trial-of-its-own.md). | The first is fixed, and the seed still fails. |
| 70000067 | A new holder counted a block that the last had excused for its fee. | Open: `TestOpenBug87ANewHolderCountsNoBlockThatTheLastHadExcused` |
| 70000467, 70003256 | A call failed its check, so it could not be sent or raised. The lane counted two blocks against it, and the judge five. | Open. I did not find which is right. |
| 70003928 | A call of 3M gas at its `max_fee` never fitted. The lane's clock stands then, and the judge's does not. | Open |

In 40000429, three blocks left a no-op out by chance, two of them at its whole ceiling, and the next call was shunned. A lane must take that for an outage, so the judge now gives the calls behind such a no-op time of their own.

After those mends, none of 2,500 plain seeds from 71000000 failed. One of 800 with `-endpoints` did: in 71100077, blocks of 12 s left out one no-op after another. So did 2 of 2,000 with `-full 1 -slow 0.4`: 71201621 gave a no-op a block early, and 71201646 left a gap. Those two were not traced.

An independent tester, a model, then traced these:

| Seed | Cause | State |
|---|---|---|
| 71201621 | A block that was counted late was held against a call signed after it. | Fixed |
| 70003928, and 932 with the same flags | A call with a whole block's gas did not fit in blocks with gas to spare, and the clock stood. The judge was right. | Fixed |
| 71201646 | Miners passed over a no-op in six blocks, four of them at its ceiling, and then over the next no-op. | It still fails. No sender could have done more for the first, and the second tipped enough. |
| 71100077 | Behind a no-op that was mined late, a call had its turn. Miners then passed over its no-op, which tipped enough. | It draws another run now. With 12 s blocks, the 60 s leave no block to spare. |

With most of those mends, none of 6,000 seeds from 80000000 failed with `-full 1 -slow 0.4`, and none of 3,000 from 71100000 with `-endpoints`. With all of them, 3 of 4,000 from 82000000 failed with the first flags, and are open:

- **82001078** left a gap. A reorg cut the chain from four blocks to one, and the follower reported nothing until it had four again, 34 s later. That is now [bug 196](bug-196-shorter-chain-on-slow-blocks.md).
- **82001804 and 82003170** signed another order before an urgent one. They were not traced.

One of 80 seeds of `TestGuardedMarkets` from 730001 left a gap at 013f2c06, and is open. In 730030, with 12 s blocks of 960,000 gas, a carrier with a limit of 420,000 was raised only once. Six blocks left it out, while they took other lanes' calls. Its lane took it to be [queued behind our own calls](release-6-seeds.md#older-seeds). That page also has two no-ops that came early after a change of holders.

## With a wall clock

The gaps and early no-ops above were of a clock that [has been replaced](wall-clock.md). A price between the two ceilings now leaves no gap, as `TestALineIsClearedInTimeAtATipBetweenTheCeilings` and its sibling show.
The two seeds in which an order passed an urgent one were never traced, and draw other runs now. That showed in none of 1,200 new seeds, which is too few to rule it out.

## With a finality of minutes

`TestSeedsFarFromFinal` plays the simulation's storms on chains whose blocks are final after three minutes, or what `-finality` says. That lasts until the storm's own blocks are final, with every judge on, and each gap timed. The recovery is then timed with quick finality, so it does not judge how long an order waits for several finalities in turn.
CI plays eight such seeds. The first 60 plain and 60 guarded ones passed. With `-finality 13m -full 1 -slow 0.5`, 100 plain ones passed, and 98 of 100 guarded ones. One failure is [bug 1114](bug-1114-a-far-shorter-chain.md), and the other a row of [bug 563](bug-563-rare-storms.md). The scenarios on real processes are eased as before, so the bug stays open.
