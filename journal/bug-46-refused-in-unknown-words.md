# Bug 46: a call that nodes refused in unknown words kept its nonce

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
So after 40 s in which blocks came, the leader lets one lane sign it. That clears the refusal, and in such an outage it [costs that one call](bug-32-time-without-a-chance.md#still-open), where the release lost one on each lane after 25 s.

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
`TestAHolderWhoseNodesPassNothingOnLosesItsLaneAndNoCall` failed first. On real processes its two cases on a sequencer lost none of 180 and of 240 orders. I could not get its rig to start on a pool. If every holder that is tried has such nodes, the call is [still given up](bug-32-time-without-a-chance.md#still-open).

**Cost.** The probe is signed five times. Where other lanes are the proof, a free one sends about five no-ops.

## Still open

In each of these, every answer that the lane can get is the same as in an outage or a halt. The call holds its nonce until it expires or is cancelled.

| Case | Test, expected to fail |
|---|---|
| Nodes refuse the probe too, and no other lane is mined or the address has no earlier transaction. The release cleared it if there was one, and lost a call whenever nodes validated and passed nothing on. | `TestOpenBug46ALoneLaneClearsACallWhereNodesRefuseItsProbeToo` |
| A sequencer refuses it, no block comes and no lane is free. The release cleared that too, and lost a call in a halt. | `TestOpenBug46ALoneLaneClearsACallThatAnIdleSequencerRefuses` |
| A sequencer refuses it, no other lane is mined, and some lane's no-op is refused too, as from a banned address. The release cleared that as well. | `TestOpenBug46ARefusedCallIsClearedBesideOnlyABannedAddress` |
| At version 4, the lane has nothing else to send: the call is alone, and is its address's first, or follows a revert or an idle holder's restart. The release waited too. | `TestOpenBug46BeforeVersion5TheOnlyCallOfAnAddressIsCleared` |
| During an upgrade, a store of the release leads, which gives no leave for a no-op, and no other lane is mined. That ends when the last store runs the new build. | `TestOpenBug46ARefusedCallIsClearedUnderALeaderOfVersion4` |

Proof can also come too late, since each new holder gathers its own. In the sweep, three takeovers or elections within the minute took some gaps past it on 12 s blocks: on a chain without empty ones, and now and then where only other lanes give proof.
`TestOpenBug46ARefusedCallIsClearedInTimeThroughTakeoversOnASlowIdleChain` is expected to fail.

With 12 s blocks, nodes that say "nonce too high" and a refused call on every lane, the lanes after the first get their no-ops only for the last block in time. In six runs of a tester's case on real processes, three lanes took 47 to 60 s and one took 71 s.
In the run that I read, a block had left that lane's first no-op out. I did not find out why, though the model's builders pass over one transaction in a hundred.
`TestOpenBug46CallsRefusedOnEveryLaneAreClearedThoughASlowBlockLeavesANoopOut` shows that no block is left to spare, and is expected to fail.
