# Bug 253: a second exclusive exit waits for its entry's finality

**Open.** An independent tester, a model, gave a guarded entry two exclusive exits, both `after` it. Once the take-profit had run, the stop waited 29 s for the entry's finality, where one without `after` took 0.2 s.
`TestOpenBug253ASecondExclusiveExitWaitsForNoFinality` shows it.

**Cause.** A member names one ticket that must be used before it. This stop needs two: its entry's, and that of the order ahead in its tag.

| Option | Why it was not built |
|---|---|
| Name the take-profit's ticket, since its try named the entry's | A ticket belongs to all of an order's tries. After a reorg, a revision without `after` could use it with no entry, and the stop's carrier could then run too. The ledger would first have to hold that revision back. |
| Name the entry's ticket as a condition on the guard's own view, `used` | It looks sound, and serves deployed guards. But it changes a manifest's format, the numbering of a member's conditions and the audit. This is the one to try. |

Until then, send such a stop without `after`, with a precondition on the position.
