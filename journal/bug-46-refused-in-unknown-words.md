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

**Still open:** nodes that refuse the call in unknown words, and also any transaction whose nonce is ahead. Every answer that the lane can get without ending the order is then the same as in an outage of sends,
and the only other transaction for that nonce is the order's own no-op. So a rule that clears this gives up sound calls in that outage. `TestOpenBug46ACallIsClearedWhereNodesRefuseItsProbeToo` is expected to fail.

The same holds for a sequencer's "nonce too high", which a node in front of it can say too. It counts only once another lane is mined, so a lone lane now waits where the release cleared the call, and lost it in an outage.
`TestOpenBug46ALoneLaneClearsACallThatASequencerRefuses` is expected to fail.

A ledger takes no probe before version 5. So between an upgrade and its raise, every call that is refused in unknown words waits, where the release cleared most.
`TestOpenBug46ARefusedCallIsClearedBeforeItsShardIsAtVersion5` shows that, against a scripted ledger.

## Flaky sends used up the probe

An independent tester, a model, let 15% of all sends fail for 30 s beside one refused call on each lane. All four gaps were still open 70 s after sends had mended. The repair of [bug 32](bug-32-time-without-a-chance.md) caused it:
each failed send cost the probe three new attempts, and it could spend only 12.

Past 12, it now spends more only after 12 sends in a row were taken, up to 48. `TestARefusedCallIsClearedAfterASpellOfFlakySends` failed first.
On real processes the tester's case cleared in 36 to 59 s, and an earlier tester's outage cost no sound order.

**Still open.** The attempts can still run out. In one longer flaky run, one gap took 146 s and two were open when it ended. `TestOpenBug46ARefusedCallIsClearedAfterManyShortOutagesOfSends` is expected to fail.
