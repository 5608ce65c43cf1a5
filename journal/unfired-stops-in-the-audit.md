# The audit's rule for a stop that has unfired

**The problem.** Three soaks behind quotas failed their audit, on 159, 190 and 216 tries that ended as `delayed` before 25 s. The manual gives a no-op after 5 s to a stop that no node holds, if its trigger is false. The audit knew that rule only for a call that had never been sent. Either Kestrel gave up calls that miners could still take, or the audit was wrong.

**The trace.** All 216 of the last run were looked up in the chains' own logs of arrivals and blocks. In each, a reorg had removed the block that fired the stop, and its check failed in every block of the last 5 s.

| Tries | Why no node held the call |
|---|---|
| 188 | It was mined, and a reorg forgot it. Or its only send was lost. |
| 19 | A sequencer had it behind such a call, and keeps nothing behind a gap. |
| 9 | The same, but Kestrel closed the gap within a second. The sequencer had dropped them by then. |

Our first guess, from three tries, covered only the first row.

**The options.**

- Allow any unfired stop its no-op after 5 s, as the soak's own judge does. That would not notice a no-op for a call that a pool still holds.
- Work out from the logs whether a node held it. We chose this.

`TestAnUnfiredStopIsGivenUpEarlyOnlyIfNoNodeHoldsIt` plants four violations. With the new rule, the same record passes.

**What it cannot see.** The chain's log does not say whether a reorg put a call back in the pool. The audit assumes that it did not, if the call then stays unmined for 5 s. On a full chain that can be wrong.
