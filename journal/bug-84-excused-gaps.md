# Bug 84: the audit and `gap-promise` excused too much

**Found** by models that read the checks against the promises. Most of these excuses were added after a failing run, as [fault-runs.md](fault-runs.md#a-second-reading-of-the-loosened-checks) tells.

| Excuse | Where | State |
|---|---|---|
| A sound call may be given up because a nonce ahead of it was stuck. | `internal/lab/audit/stuck.go`: `objectToGivingUp` | Fixed. A block must have left out the call in its own turn, or it must have had an obstacle of its own. |
| A call may be given up after 20 s, summed over several nonces. The manual says 25 s. | The same | Fixed. It takes 25 s, less half a second for the journal's dates. The manual too sums over a lane's nonces. |
| A gap's time leaves out three full blocks, even after they refused a very high tip, and every missed slot. Only its longest piece counts. | `internal/lab/audit/lane.go`: `unexcused` | Fixed. A full block that took cheaper gas than the call's excuses nothing, and the pieces add up. What is still left out is what [the promise](../docs/guarantees.md#the-60-seconds) leaves out: time without blocks, and full blocks that the call had not outbid, here at most three. |
| On Ethereum's model, no block counts between a no-op's signing and its mining, so one that is unsent or underpriced passes. | `internal/lab/chaos/gaps.go`: `blocksToClear` | No change was needed. The audit of the same run times each nonce from its turn until it is mined, whatever was signed for it.
| With two endpoints, a fault of one excuses every gap on its chain, though only a call that needs a bump or a resend must wait. | `internal/lab/chaos/lies.go`: `mayHoldOrders` | Fixed in that the 60 s go on afterwards from where they were, as after a chain's halt. They stand still for every call meanwhile, since the record cannot show which needed a bump. The twins with three endpoints have no such excuse. |
| `gap-promise` let a lane of sound orders fail. | `internal/lab/chaos/gaps.go`: `shunned` | Fixed with bug 33. Only the nonces that the chain holds may fail. |

**Fix of the first row.** The audit knows four obstacles: nodes refused the call, it never reached them, a block asked more than it may pay, or its check did not surely pass.
It cannot see that a check was unreadable, so it would object to a call that is rightly given up for that. No scenario makes one call's check alone unreadable.

**Tests.** `TestACallBehindAStuckNonceGoesOnlyForAFaultOfItsOwn` failed first. It replaces a test that asserted the excuse.
The open test of cheaper gas is now a case of `TestThreeFullBlocksMayHideAGap`. `TestACallIsNotGivenUpBefore25Seconds` is of the second row, and was this bug's open test.
Two older tests planted no-ops after 22 to 24.5 s as sound, and now plant them later. Every scenario passed its short run under the new limit, even without the half second.
`TestAFaultThatSuspendsTheSixtySecondsDoesNotStartThemAgain` is of the third and fifth rows. Its first case was this bug's open test, which the old audit passed without a word.
