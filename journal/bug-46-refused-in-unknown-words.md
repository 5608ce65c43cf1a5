# Bug 46: a call that nodes refused in unknown words kept its nonce

**Found by** two independent testers, which were models. The case of an address that has never sent [was known](slot-decision.md).

**How it showed.** Both endpoints refused one call with an error that Kestrel does not know. At a first nonce, after a revert, or after an idle executor's restart, the gap was still open after 92 to 130 s.

**Cause.** The lane tells a refusal from an outage by sending its last mined transaction again. In those cases it had none that it could send.

**Fix.** It then sends a decoy: a well-formed transaction with a made-up signature, whose sender is nobody and has no balance. A node that takes sends at all refuses that in known words.
The decoy also stands in for a last call that rested on a trigger or a prerequisite, which an unseen reorg could have let run again.
I did not let the no-op be the test, since signing it ends the order, and an outage of sends would then cost sound ones.

A halted sequencer may hold every real call and still refuse the decoy. So where no block comes, a call that hangs is taken for a halt, and only a prompt error counts.

**Tests.** `TestACallRefusedInUnknownWordsIsClearedWhateverCameBefore` failed first. `TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall` fails without the rule for hangs.

**On real processes.** The four cases were cleared in 27 to 36 s, and the order behind confirmed. The one control that I ran took 27 s.

**Cost and limits.** One more send a second while a call is unanswered. A chain that also refuses unknown senders in unknown words still leaves such a lane waiting. No real node was given a decoy.
