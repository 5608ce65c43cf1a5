# Bug 86: fault runs do not notice the loss of two safeguards

**Found** in earlier work ([fault-runs.md](fault-runs.md#can-they-fail)), and by models that read the checks against the promises. **Partly fixed.**

| Blind spot | Cause | State |
|---|---|---|
| `paused-holder` passes without the epoch check. | A woken holder's write is also too old, or names a used nonce. The record holds no leases, so the audit sees only epochs that fall. | Open. |
| A send before its commit passes. | The audit compares arrivals with the final journal, whose times are those of proposals. It shows only if that entry is then lost. | Open. |
| The four scenarios that lose history excused twelve rules for the whole run. | The audit knows of no lost history, fence or adoption. | Three are fixed, and nine are open. |
| A check is stale only 3.25 s after its block was replaced, and only the test contract's conditions are worked out again. | See [audit.md](audit.md#where-it-is-lenient). | Open. |
| The model of the restart gate checks only the design's safety. Some benchmarks withdraw their flood, or leave out markets. | See [gate-model-check.md](gate-model-check.md#what-it-leaves-out) and [full-chain-figures.md](full-chain-figures.md). | Open. |

**Fix.** The drill tells the audit when the recovery ended. `not_journaled` and `wrong_kind` now hold for every nonce that is first used after that, and `stale_epoch` also holds between all neighbouring slots.
`TestARecoveryExcusesOnlyTheSendsBeforeItsEnd` plants an unjournaled send on each side of that time. In eight short runs of the four scenarios, the audit held 145 to 206 transactions against the journals, and none of the three rules was broken.
Six of the other nine were broken in every run, as a lost history and unfinished probes would break them. `lost`, `untrue_reason` and `end_changed` were not, but a lost history or an adoption may rightly break them.

`internal/lab/dst/sabotage.sh` removes both safeguards from the simulation, which does notice: 11 of 200 seeds fail without the epoch check, and all 200 with a send before the commit. CI checks only that its patches still apply.

**Test of what is open.** `TestOpenBug86TheAuditNoticesASendBeforeItsCommit` plants a call that reaches the chain at the moment of its proposal. The audit passes it.
A fix needs a scenario that holds an entry between its proposal and its commit, and then loses it. There was no time for that.
