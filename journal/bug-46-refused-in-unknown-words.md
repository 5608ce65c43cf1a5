# Bug 46: a call that nodes refused in unknown words kept its nonce

**Found by** two independent testers, which were models. The case of an address that has never sent [was known](slot-decision.md).

**How it showed.** Both endpoints refused one call with an error that Kestrel does not know. At a first nonce, after a revert, or after an idle executor's restart, the gap was still open after 92 to 130 s.

**Cause.** The lane tells a refusal from an outage by sending its last mined transaction again. In those cases it had none that it could send.

**Fix.** It then sends a decoy: a well-formed transaction with a made-up signature, whose sender is nobody and has no balance. A node that takes sends at all refuses that in known words.
The decoy also stands in for a last call that rested on a trigger or a prerequisite, while a reorg that the store has yet to follow could let that run again.
I did not let the no-op be the test, since signing it ends the order, and an outage of sends would then cost sound ones.

A halted sequencer may hold every real call and still refuse the decoy. So where no block comes, a call that hangs is taken for a halt, and only a prompt error counts.

**Tests.** `TestACallRefusedInUnknownWordsIsClearedWhateverCameBefore` failed first. `TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall` fails without the rule for hangs.

**On real processes.** The four cases were cleared in 27 to 36 s, and the order behind confirmed. The one control that I ran took 27 s.

**Cost and limits.** One more send a second while a call is unanswered. No real node was given a decoy.

**What a tester found in the fix.** An independent tester, a model, had nodes refuse the decoy in unknown words too. After a stop, where the old code had needed 28 s, the gap was then open after 100 s.
The lane now repeats its last stop again if its head is linked to the store's, and that case takes 28 s. A later transaction of another lane that is mined now also proves the refusal to be the call's own.

**Still open:** such nodes, at a first nonce or after a revert, with no traffic on any other lane. `TestOpenBug46ALoneCallIsClearedWhereADecoyGetsUnknownWordsToo` is expected to fail.
The decoy also extends [an open part of bug 32](bug-32-time-without-a-chance.md#still-open) to first nonces.

**Also open, and caused by the fix for bug 32:** a refused lane yields to an earlier one with no bound. An independent tester, a model, had nodes refuse everything from one address, and one call of a later lane, with no other traffic.
That gap was open after 85 s, where it had taken 30 s. `TestOpenBug46ALaneDoesNotYieldForEver` is expected to fail. It shows the lane's half: a fix in the leader would need its test there.
