# Bug 84 (open): the audit and `gap-promise` excuse too much

**Found** by models that read the checks against the promises. Most of these excuses were added after a failing run, as [fault-runs.md](fault-runs.md#a-second-reading-of-the-loosened-checks) tells.

| Excuse | Where | State |
|---|---|---|
| A sound call may be given up because a nonce ahead of it was stuck. | `internal/lab/audit/stuck.go`: `objectToGivingUp` | Open. Kestrel no longer does that ([bug 33](bug-33-no-trial-of-its-own.md)), but the audit would not notice if it did. |
| A call may be given up after 20 s, summed over several nonces. The manual says 25 s. | The same | Open. |
| A gap's time leaves out three full blocks, even after they refused a very high tip, and every missed slot. Only its longest piece counts. | `internal/lab/audit/lane.go`: `unexcused` | Open. Kestrel itself needs 72 s behind full 12 s blocks ([bug 47](bug-47-gaps-without-a-bound.md)). |
| On Ethereum's model, no block counts between a no-op's signing and its mining, so one that is unsent or underpriced passes. | `internal/lab/chaos/gaps.go`: `blocksToClear` | Open. |
| `gap-promise` let a lane of sound orders fail. | `internal/lab/chaos/gaps.go`: `shunned` | Fixed with bug 33. Only the nonces that the chain holds may fail. |

**Test.** `TestOpenBug84TheAuditNoticesASoundCallThatIsGivenUpUntried` plants a call that gets a no-op before any block could have taken it. The audit calls it rightly failed.

**Why it is open.** The first row needs the audit to know each obstacle that a call may have of its own, since those are rightly cleared together. It reads neither a call's refusals apart from its line's, nor whether its check could be read. There was no time for that.
