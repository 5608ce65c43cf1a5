# Bug 356: more work that grew with the book

**Found** by a model that searched the ledger and the scheduler for the like of [bug 259](bug-259-min-block-stalls-the-shard.md). The rule is that an entry's work is bounded by what it changes. Two more cases walked many orders at every block, and changed none.

| Case | Fix | Test, which fails without it |
|---|---|---|
| Plain and guarded stops share a trigger that appends a source's bytes. A reading for one kind visited all of the other, on the leader and in the ledger. | The index keeps the two apart. | `TestAReadingVisitsNoStopThatIsReadInAnotherWay` |
| While a prerequisite's block lacked a second endpoint's word, each observation of any chain reviewed all its dependents. | The ledger looks at the prerequisite, and reviews them once it is agreed. | `TestAnObservationReviewsNoDependentOfAnOrderThatIsStillUnagreed` |

Neither changes an entry's effect, so neither needs a version. Neither costs anything, and neither was timed on real processes. No judge saw them, since the simulation's books are small.

## Read, and left

These are **open**, and none was measured. `TestOpenBug356AReadingVisitsNoStopThatRestsAfterItsCheck` shows the third.

- A block with an outside transaction scans the open orders once, as does such news from another shard, and the reorg of a final block. Those are beyond the fault model.
- Each change of a prerequisite's block marks all its dependents, which happens a few times in its life.
- A reading visits the stops that rest after a failed check. Only those checked in the last 5 s do, and only until version 8, whose [blocked stops](blocked-stops.md) are out of the index.
- Once a second the leader visits the queued exclusive orders that name a signer, and the whole queue while only `named_only` lanes work.
- When an order of a failing kind gets through, the leader visits all that wait among the failing. A huge burst with a few sound orders repeats that often. It is the one to measure first.
