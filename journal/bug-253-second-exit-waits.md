# Bug 253: a second exclusive exit waits for its entry's finality

**Found** when an independent tester, a model, gave a guarded entry two exclusive exits, both `after` it. Once the take-profit had run, the stop waited 29 s for the entry's finality, where one without `after` took 0.2 s.

**Cause.** A member names one ticket that must be used before it. This stop needs two: its entry's, and that of the order ahead in its tag.

| Option | Verdict |
|---|---|
| Name the take-profit's ticket, since its try named the entry's | A ticket belongs to all of an order's tries. After a reorg, a revision without `after` could use it with no entry, and the stop's carrier could then run too. The ledger would first have to hold that revision back. |
| Name the entry's ticket as a condition on the guard's own view, `used` | Built. It serves deployed guards, and also an order ahead that never needed the entry. |

**Fix.** From version 7, such a member names the order ahead as before, and its entry in one more condition. That comes last, so the client's conditions keep their numbers. When it is false, the check and the ledger read the record as `prerequisite_unmet`.

**Tests.** `TestASecondExclusiveExitWaitsForNoFinality` fails without the fix. `TestASecondExitDoesNotRunWithoutItsEntryAfterAReorg` has a reorg keep the order ahead and undo the entry. The tester's case passes on real processes.
The simulation and the audit allow exactly that one further condition, and take it as a tie only if its ticket is the prerequisite's.

**Why no judge saw it.** Finality took 8 blocks, and no judge asked why an order waits. [One now does](every-wait-ends.md).

**Cost.** About 110 bytes and one read of the guard's storage, only for such a member.

**A fault in the fix.** An independent tester, a model, gave such a member a postcondition whose view reverts. The added condition shifted the numbers by which a check runs a view alone, so the check had no verdict.
`TestAPostconditionThatRevertsFailsTheCheckOfASecondExit` failed before that was mended. The same tester ran 600 such orders through reorgs and kills, and found nothing else.
