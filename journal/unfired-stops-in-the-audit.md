# The audit's rule for a stop that has unfired

[Bug 437's fix](bug-437-a-pooled-stop-behind-a-gap.md) has since replaced this rule with one that goes by what the pool really held.

**The problem.** Every soak with plain stops failed its audit, on tries that ended as `delayed` before 25 s. [The clock](wall-clock.md) gives a no-op after 5 s to a stop that Kestrel would have to send again, if its trigger is false. The audit knew that rule only for a call that had never been sent. Either Kestrel gave up calls without cause, or the audit was wrong.

**The trace.** All 216 of one run were looked up in the chains' own logs of arrivals and blocks. In each, a reorg had removed the block that fired the stop, and its check failed in every block of the last 5 s.

| Tries | Where the call was |
|---|---|
| 188 | It was mined, and a reorg forgot it. Or its only send was lost. |
| 9 | A sequencer had it when a reorg opened a gap ahead of it, and a sequencer keeps nothing behind a gap. |
| 19 | Base's pool had it behind such a gap, **and may well have kept it**. |

A run at 3,000 orders a second added a fourth kind. A pool kept exactly 64 calls behind a gap, and dropped the next ones.

**Our wrong guesses.** The first, from three tries, covered only the first row. Then we took Base's model for a sequencer, and allowed the others only on those. Two records passed once we had marked Base so, which showed nothing.

**Is the third row a bug?** Yes: it is listed as [bug 437](bug-437-a-pooled-stop-behind-a-gap.md). The manual says "a stop that no node holds". We first argued that no sender can tell whether a pool has kept a call behind a gap, since pending nonces do not count it. Waiting to find out would cost the calls behind it a turn for each such stop. If the pool had kept it, the stop would trade on a price that the chain no longer has in its history. So we left the product alone, and reworded the manual to "is known to hold". That only weakened the promise, and we had not tried asking nodes for the call by its hash. **The manual has its words back.** The audit went on excusing the case.

**The options for the audit.**

- Allow any unfired stop its no-op after 5 s, as the soak's own judge does. That would not notice a no-op for a call that a pool shows.
- Work out from the logs whether a node could show it. We chose this.

Its test planted three violations. **This widens the audit after failing runs.** [The soaks](version-7-checks.md#soaks) give each run's verdict before and after.

**What it cannot see.** The chain's log does not say whether a reorg put a call back in the pool. The audit assumes that it did not, if the call then stays unmined for 5 s. On a full chain that can be wrong.
