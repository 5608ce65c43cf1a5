# Bug 823: after an election, a declared member that one ahead makes dearer loses a try

**Fixed, except where an election meets a stuck lane.** An independent tester, a model, found it on real processes. It is what is left of [bug 817](bug-817-made-dearer-by-one-ahead.md), and needs [`reverts_without_gas`](declared-reverts.md), which is off by default.

**Cause.** Only the leader's memory says that such a member waits for those ahead. A new leader tries it at once, in a block without them. It keeps the low limit, is mined behind them, and reverts as a carrier's head. Nothing is doubled, and the reported reason is true.

With an election and then 5 s in which blocks took nothing, it failed in 3 runs of 5, and undeclared in none of 4. With 1 to 3 s it failed in 1 of 7. Those ahead had also had a no-op in the first three, which ends the wait too.

**A second cause.** The wait also ended once the lane was stuck, or its slots had had no-ops. With three keys in the simulation, blocks that took nothing for 5 to 20 s cost the try with no election.

**Fix,** in `schedule/spared.go`. The member waits for the orders ahead, and not for their slots: while one is unmined in an active lane, or is about to be signed again. Undeclared it would have been in their carrier, and waited as long.
A new leader reads the open carriers from the ledger. A declared order that was due when one of its priority was signed waits until that is mined.

**Cost.** After an election in a cascade, declared orders wait for about a block.

| Option, not built | Verdict |
|---|---|
| Keep the wait in the ledger | It is sound, and would close what is left. But it is a new command and field, and a write for each such revert. |
| A new leader also waits for a stuck lane | It cannot tell which orders had reverted, so one shunned key would hold a whole cascade for 25 s or more. |
| Excuse a declared order's first revert as a head | A doomed order would pay for one more revert, which `retry_reverts` and `max_fee` promise against. |

**What is left.** A new leader does not wait for a lane that is stuck, so the try can still be lost then. And after no-ops, orders that go again in different carriers can make each other dearer. That is so for undeclared ones too: one lost its try after 45 s of blocks that took nothing.

**Tests.** `TestADeclaredMemberThatOneAheadMakesDearerLosesNoTryInAFault` has the former expected failure, and halts of up to 45 s. `TestOpenBug823ADeclaredMemberLosesNoTryInAnElectionBesideAStuckLane` is expected to fail.
