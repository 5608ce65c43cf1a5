# Bug 46: a call that nodes refused in unknown words kept its nonce

**Fixed** in version 6, by [one clock](one-clock.md). The rest of this page tells of earlier versions.

**Found by** two independent testers, which were models. The case of an address that has never sent [was known](slot-decision.md).

**How it showed.** Both endpoints refused one call with an error that Kestrel does not know. At a first nonce, after a revert, or after an idle executor's restart, the gap was still open after 92 to 130 s.

**Cause.** The lane tells a refusal from an outage by sending its last mined transaction again. In those cases it had none that it could send.

**The first fix.** It then sends a decoy: a well-formed transaction with a made-up signature, whose sender is nobody and has no balance. A node that takes sends at all refuses that in known words.
The decoy also stands in for a last call that rested on a trigger or a prerequisite, while a reorg that the store has yet to follow could let that run again.
I did not let the no-op be the test, since signing it ends the order, and an outage of sends would then cost sound ones.

A halted sequencer may hold every real call and still refuse the decoy. So where no block comes, a call that hangs is taken for a halt, and only a prompt error counts.

**Tests.** `TestACallRefusedInUnknownWordsIsClearedWhateverCameBefore` failed first. `TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall` fails without the rule for hangs.

**On real processes.** The four cases were cleared in 27 to 36 s, and the order behind confirmed. The one control that I ran took 27 s.

**Cost and limits.** One more send a second while a call is unanswered. No real node was given a decoy.

**What a tester found in the fix.** An independent tester, a model, had nodes refuse the decoy in unknown words too. After a stop, where the old code had needed 28 s, the gap was then open after 100 s.
The lane now repeats its last stop again if its head is linked to the store's, and that case takes 28 s. A later transaction of another lane that is mined now also proves the refusal to be the call's own.

Such nodes still held a first nonce where no other lane had traffic. And the fix for bug 32 had a refused lane yield to an earlier one with no bound: an independent tester, a model, had nodes refuse
everything from one address, and one call of a later lane. That gap was open after 85 s, where it had taken 30 s.

**The fix now** is [one rule](bug-32-time-without-a-chance.md#one-rule-for-refusals): a probe behind the refused call, in its own lane. The decoy and the yielding are gone.
`TestARefusedCallIsClearedWhateverOtherLanesMeet`, `TestALineOfRefusedCallsIsClearedTogether` and `TestACallThatSpoilsWholeSendsCostsNoOther` show it.
On real processes, with nodes that refuse strangers in unknown words, a call at a first nonce was cleared in 30 s, as it was beside a banned address, whose own order was kept. A line of 60 took 31 s.

## Flaky sends used up the probe

An independent tester, a model, let 15% of all sends fail for 30 s beside one refused call on each lane. All four gaps were still open 70 s after sends had mended. The repair of [bug 32](bug-32-time-without-a-chance.md) caused it:
each failed send cost the probe three new attempts, and it could spend only 12.

Past 12, it now spends more only after 12 sends in a row were taken, up to 48. `TestARefusedCallIsClearedAfterASpellOfFlakySends` failed first.
On real processes the tester's case cleared in 36 to 59 s, and an earlier tester's outage cost no sound order.

The attempts could still run out: in one longer flaky run, a gap took 146 s and two were open when it ended.

## Suspicion, and then proof

That rule left three cases waiting which the release had cleared: a shard at version 4, whose ledger takes no probe, a sequencer with no free lane, and nodes that refuse the probe too.
Its counters had grown because one thing had to do two jobs. They are now apart (`lane/refusal.go`, `lane/proof.go`).

- **Suspicion** is cheap: nodes answer for another transaction of the lane, and not for the call. The other is the probe, or else the last mined one, as in the release. Its time is kept apart, and is dropped if the call gets through.
- **Proof** that nodes pass new transactions on turns that time into the call's count. So it has 25 s in which to come, and can be strict: five attempts of the probe, or five transactions of other lanes in a row.

A failed send no longer undoes anything, so flaky sends use up no attempts. Luck is bounded another way: the call goes out three times for each send of the probe.
Whatever share of sends gets through, five probes come before one call about once in a thousand times at most, and the call must then stay unlucky for the rest of its 25 s. A probe that has had 24 attempts is followed by another.

Where no lane is free, no proof can come. Nodes that refuse the call and nodes that check nonces and pass nothing on then give exactly the same answers, and only the call's own no-op tells them apart.
So after 40 s in which blocks came, the leader lets one lane sign it. That clears the refusal, and in such an outage it [costs that one call](bug-32-time-without-a-chance.md#what-is-left), where the release lost one on each lane after 25 s.

| Option for that case | |
|---|---|
| Wait, as before | One refused order stops a lone lane for good, and a blocked contract stops every lane. |
| A no-op that does not end the order, so that the call can still be sent | Not built. It would spare the call in an outage that ends at once, but not where a rare send gets through. The ledger would have to take a bump after a no-op, which every audit forbids. |
| **One lane's no-op, late** | |

**Tests.** `TestARefusedCallIsClearedAfterManyShortOutagesOfSends` and `TestLuckySendsOfOtherLanesCostNoCall` were open tests. `TestARefusedCallIsClearedBeforeItsShardIsAtVersion5`, `TestALoneLaneClearsACallThatASequencerRefuses`,
`TestCallsThatASequencerRefusesOnEveryLaneAreCleared`, `TestOtherLanesShowThatNodesRefuseACallAndItsProbe` and `TestNodesThatCheckNoncesAndPassNothingOn` came with the change.
`TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall` now has other lanes mined all along, since one transaction is no proof any more.

| On real processes, one refused call on each lane | Gaps | Sound calls lost |
|---|---|---|
| A pool, four lanes | 30 s | None |
| The same, with 15% of all sends failing | 31 to 32 s | None |
| A sequencer, one lane | 47 s | None |
| A sequencer, four lanes | 47 to 54 s | None |
| A shard at version 4, four lanes | 45 to 50 s | None |
| Nodes that refuse whatever is ahead of its turn too, one lane of four | 30 s | None |
| No refusal: nodes check nonces and pass nothing on for 38 s | 38 s | None of 12 |
| No refusal: 1% of sends get through for 120 s | | None of 64 |

**My first version** lost the two sound calls behind the refused one where nodes refuse whatever is ahead. Later calls are now suspects only while nodes answer for the probe, which is ahead too.

**A sweep of my own** crossed five kinds of chain, three paces, one to four keys, eight kinds of refusal or outage, and takeovers, elections or rising fees. It found three faults. The first two tests failed first.

| Fault | Now |
|---|---|
| A sequencer gets the calls behind a refused one over and over. One whose last two sends failed by chance was given up with it. By my reading the earlier rule did that too. | Only a call that was never answered is cleared with others, and any call needs eight failed sends in a row. `TestFlakySendsCostNoCallBehindARefusedOne` |
| One lucky send of the probe to a sequencer was proof, or allowed the no-op. | It takes five, or three in a row. `TestARareSendThatReachesASequencerCostsNoCall` |
| Each takeover cost 4.5 s of suspicion, and three took a gap past 60 s. | A new holder that finds a probe compares at once. |

**An independent tester, a model, found three gaps** on real processes. The first two tests failed first.

| Find | Now | On real processes |
|---|---|---|
| A free lane's probe that nodes refused, as from a banned address, kept every other lane from probing, for good. | A probe that is late while blocks come, or that no node answers for, no longer does. `TestAFreeLaneThatNodesRefuseDoesNotKeepOthersFromProbing` | 30 s |
| With 12 s blocks, five transactions of other lanes took 95 s and more. | It takes as many as fit in 25 s, and at least two. `TestOtherLanesShowInTimeOnSlowBlocksThatACallIsRefused` | 47 s |
| With 12 s blocks and no empty ones, a proven refusal still waited for three skips, and took 83 s. | A call that no node has needs no trial by blocks. | 36 s |

**The same tester then lost a sound order** to this change. One executor's nodes answered for a mined transaction and passed nothing on. Its lane no longer said `chain_unreachable`, so it stayed there, and other executors' lanes were taken for proof.
A suspect's lane now says that for its first 10 s, so the leader tries other holders, and other lanes count only from then. "Nonce too high" behind a refused no-op no longer keeps a lane with its holder either.
Those moves each lost some suspicion while it was counted by blocks, so it now goes by the clock. The stores keep it as a negative `Clearing`, since a new field would change their state before version 5.
`TestAHolderWhoseNodesPassNothingOnLosesItsLaneAndNoCall` failed first. On real processes its two cases on a sequencer lost none of 180 and of 240 orders. I could not get its rig to start on a pool. If every holder that is tried has such nodes, the call is [still given up](bug-32-time-without-a-chance.md#what-is-left).

**Cost.** The probe is signed five times. Where other lanes are the proof, a free one sends about five no-ops.

## One rule

That left five cases waiting, four of which the release had cleared, and two that were cleared late. The code had become a dozen predicates over `lane/refusal.go` and `lane/proof.go`.
It is now one table in a pure core. `slot/inquiry.go` gathers a *finding*, `slot/refusal.go` turns that and the time into a *step*, and `lane/refusal.go` only sends.
The weaker the finding, the later the call's own no-op is the test, but every finding that the release acted on now leads to one. [One clock](../docs/mechanisms.md#the-clock) has since replaced these findings.

| Case | Change | On real processes |
|---|---|---|
| Nodes refuse the probe too | The test comes after 51 s. | One lane 51 s, four lanes 52 to 54 s, and up to 59 s with an election at that moment |
| A lone lane on a sequencer that makes no block | A prompt refusal allows the test, and a send that hangs does not. | 48 s |
| The only other address is banned | One refused probe no longer shows an outage. | 46 s |
| An old store leads | A new leader says that it arbitrates. Under any other, the lane needs no leave. | Not run |
| Every lane, with 12 s blocks, where one run took 71 s | The test follows the third block, and other lanes follow once a node has taken it, not once it is mined. Each has two blocks. | 47 to 59 s, in two runs of four lanes |
| Takeovers on an idle chain of slow blocks | That time goes by the clock, and a takeover is credited 2 s. | Not run |

**Tests.** Five open tests now pass, without their marks. The one for slow blocks now has every no-op miss its first block, at four moments in a block.
`TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall` again has no other lane at all, as when it was first written, with a leader that gives leave.
`TestOtherLanesShowThatNodesRefuseACallAndItsProbe` demanded that a lone lane wait although it had leave, which was the bug. It now has none, and `TestALoneLaneClearsACallWhereNodesRefuseItsProbeTooOnlyAtTheLastMoment` has that case.

**Cost.** Nodes that answer for a mined transaction and pass nothing on for over 51 s now cost a shard one call, if fewer than two lanes are free. They cost none before, and the release lost one on each lane after 25 s.
Those answers are exactly those of the first case above, so one of the two had to give. I kept the promise of 60 s, since the order fails with a reason and `rearm` mends it, while the gap had no end.
On real processes such an outage of 100 s cost 1 of 40 orders. One of 120 s in which 1% of sends got through cost none, nor did 42 s behind nodes that check nonces.

**My first version** gave up the next call as soon as the test's no-op got through by luck, since the time of the outage had counted against it too. A test that nodes refuse now clears that count: `TestATestThatIsMinedLateCostsNoCallBehindIt`.
A sweep of four kinds of chain, four paces and seven faults then found that a restarted executor took an old transaction of another lane for a lucky one, and made no test: `TestALateRestartDoesNotPutOffTheTest`.
The first repair of that lost a takeover's witnesses, which `TestARefusedCallIsClearedInTimeThroughTakeoversOnSlowBlocks` noticed.

**More runs on real processes found three faults in the late test.** Both new tests failed first.

| Fault | Now | On real processes |
|---|---|---|
| Nodes that had yet to see the test's no-op still refused the sound call behind it, which was given up within a second. | Where nodes answer for no probe, a call must be refused for 5 s in its own turn. `TestACallBehindARefusedOneOutlastsNodesThatLag` | With a lag of 2 s, 4 of 4 were lost, and now none. |
| So late in the 60 s, that call had the one-block trial of a line that miners ignore. | Behind a refused call it has a full one. `TestACallBehindARefusedOneHasAFullTrial` | It got a no-op in 2 of 4 runs, and now in none of 8. |
| With the test at 53 s, an election just then took the gaps to 60.2 s. | It comes at 51 s, and a new holder need not watch blocks for 5 s first. | 53 to 59 s |

## What is left

In each of these, every answer that any lane can get is the same as in an outage or a halt. A rule that clears the one loses a sound call in the other, so **no fix is possible** while a no-op ends its order.
A no-op that does not end it was **not tried**: the ledger would have to take a bump after a no-op. The call holds its nonce until it expires or is cancelled.

| Case | The release | Test, expected to fail |
|---|---|---|
| Nodes answer for no other transaction of the lane. The address has no earlier one that may be sent again, and they refuse the probe, or the shard is at version 4. | Waited too | `TestOpenBug46TheFirstCallOfAnAddressIsClearedWhereNodesRefuseItsProbeToo`, `TestOpenBug46BeforeVersion5TheOnlyCallOfAnAddressIsCleared` |
| No block comes, and another lane waits too, or a store of the release leads. | Cleared it, and lost a call on each lane in a halt | `TestOpenBug46CallsThatAnIdleSequencerRefusesOnEveryLaneAreCleared` |
| No other lane is mined, and nodes refuse two other lanes' no-ops, or another lane's test, as they would from banned addresses. | Cleared it, and lost a call on each lane in an outage | `TestOpenBug46ARefusedCallIsClearedBesideOnlyTwoBannedAddresses` |

The last two wait by choice. Halts and outages of a sequencer are common, while these refusals need every lane to be hit at once, and the wait then holds up little that could be sent.

Nodes that refuse whatever is ahead of its turn refuse a sound call behind a refused one too. So each call of a line is found only in its turn, and takes 5 s and a block, which can pass 60 s in all.
**No fix is possible** that spares the sound ones, which the release gave up with the rest. `TestOpenBug46ALineOfRefusedCallsIsClearedWhereNodesRefuseWhateverIsAhead` is expected to fail.
The same sweep cleared a line at one call a block on a sequencer with blocks of 6 s or more. No such chain is known, and a fix was **not tried**.
