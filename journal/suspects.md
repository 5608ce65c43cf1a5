# Where a call goes once it has blocked a lane

**The problem.** A try that was [charged](blame.md) came back at once. It was the oldest order, so it took the first nonce of its batch, and the sound orders that it had just delayed were signed behind it again. Bugs [188](bug-188-reverts-that-no-check-shows.md) and [213](bug-213-max-fee-under-a-floor.md) are two causes of that.

**The rule.** Such an order is a *suspect* until it is revised. `schedule/suspects.go` puts it last in a batch, and gives its lane no more orders until its nonce is used. Only an urgent order with no better lane, or one that must use that address, still goes behind it.
It goes at once if half of the lanes stay free without that one. Otherwise it rests until 25 s after its no-op, which is about as long as it blocked. The wait for finality is part of the rest, so on most real chains it adds nothing. An urgent order, and one that would soon expire, do not rest.
All this is read from the order's tries, so no format changes.

| Question | Tried | Outcome |
|---|---|---|
| Who is a suspect | Also after `fee_limit` | Not built. A spike can give that to thousands, which would then go one a block. They already wait until the price has fallen. |
| | Every member of a shunned carrier | Not built, for the same reason. Only one that rode alone is. |
| Its place | Always the last of the next batch | Two tests of recovery on 12 s blocks failed. The others came back for a second check, and found the lane closed by the suspect, which needed none. |
| | A batch of its own, or the last place after a second | Chosen. |
| The rest | 30 s, looked at once a second | On 6 s blocks it missed a block, and a test of recovery failed. |
| | 25 s, ended on time | Chosen. |

**Tests.** `TestACallThatHasBlockedALaneBlocksNoOrderAgain` and `TestWhichCallsRestAfterTheirNoop`.
`auditDelays` now bounds the no-ops that count against nobody, in every run: once faults have ended, an order may have one, and one more for each no-op that had a cause.

**Cost.** A sound call that miners shunned once may go up to 25 s later, and closes its lane for a block. Several in one lane go one a block. A lone call that can never be mined takes longer to end, by its rests.

**What stays.** After 16 `delayed` tries any order rests, a bystander too. The ledger cannot tell it from a call in a relay's outage, and nothing else bounds those no-ops. A new leader does not know that a lane holds a suspect until it shows `stuck`.
