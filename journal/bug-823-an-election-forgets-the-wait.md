# Bug 823: after an election, a declared member that one ahead makes dearer loses a try

**Open.** An independent tester, a model, found it on real processes. It is what is left of [bug 817](bug-817-made-dearer-by-one-ahead.md), and needs [`reverts_without_gas`](declared-reverts.md), which is off by default.

**Cause.** Only the leader's memory says that such a member waits for those ahead. A new leader tries it at once, in a block without them. It keeps the low limit, is mined behind them, and reverts as a carrier's head. Nothing is doubled, and the reported reason is true.

With an election and then 5 s in which blocks took nothing, it failed in 3 runs of 5, and undeclared in none of 4. With 1 to 3 s it failed in 1 of 7. Those ahead had also had a no-op in the first three, which ends the wait too.

| Option, none of them built | Verdict |
|---|---|
| Keep the wait in the ledger | It is sound, but is a new command and field, and a write for each such revert. |
| A new leader holds declared orders until the open carriers are mined | Every election in a cascade would cost a block, for a rare case. |
| Excuse a declared order's first revert as a head | A doomed order would pay for one more revert, which `retry_reverts` and `max_fee` promise against. |

**Test.** `TestOpenBug823ADeclaredMemberThatOneAheadMakesDearerLosesNoTryInAnElection` is expected to fail. Without its election it passes.
