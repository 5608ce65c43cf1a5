# Bug 356: more work that grew with the book

**Found** by a model that searched the ledger and the scheduler for the like of [bug 259](bug-259-min-block-stalls-the-shard.md). The rule is that an entry's work is bounded by what it changes. Two more cases walked many orders at every block, and changed none.

| Case | Fix | Test, which fails without it |
|---|---|---|
| Plain and guarded stops share a trigger that appends a source's bytes. A reading for one kind visited all of the other, on the leader and in the ledger. | The index keeps the two apart. | `TestAReadingVisitsNoStopThatIsReadInAnotherWay` |
| While a prerequisite's block lacked a second endpoint's word, each observation of any chain reviewed all its dependents. | The ledger looks at the prerequisite, and reviews them once it is agreed. | `TestAnObservationReviewsNoDependentOfAnOrderThatIsStillUnagreed` |

Neither changes an entry's effect, so neither needs a version. Neither costs anything, and neither was timed on real processes. No judge saw them, since the simulation's books are small.

## Cut into steps

With [bug 832](bug-832-a-new-leader-and-a-long-queue.md), the leader's own walks became chores, of which a step does 1,024 visits. None was timed by itself, unless a figure is given.

| Walk | Now |
|---|---|
| The failing orders when one of their kind gets through, the silent ones after an outage, and those that wait for a source that has mended | A sweep. One that is asked for while the last goes on is left out, since each of those orders has its own turn or timer too. |
| Each second, the exclusive orders that name a signer, and the whole queue while only `named_only` lanes work | A sweep, of an index of the orders that name one |
| The sleepers that waited for a block or a keeper | A part in each step |
| A market's book, for a carrier's fellows, past any number that had left | Those are dropped as they are passed. |
| The same book, at each batch that shows a rebound | 16,384 stops at a time, in turn |
| The whole book, for `GET /v1/suspensions` | 8,192 orders in a step, and requests share a walk. A million take 0.65 s, while urgent orders are accepted within 24 ms. `suspend add` waits for that count, where it took a second's delay for silence and let a slip pass. |
| The newest page of events, decoded again for each stream | The last 16 pages are kept decoded. `TestStreamsShareTheDecodingOfEvents` |

A sweep still begins by copying its list, which is eight bytes an order.

## Read, and left

These are in the ledger, where a part for each entry would change an entry's effect. They are **open**. `TestOpenBug356AReadingVisitsNoStopThatRestsAfterItsCheck` shows the third.

- A block with an outside transaction scans the open orders once, as does such news from another shard, and the reorg of a final block. Those are beyond the fault model.
- Each change of a prerequisite's block marks all its dependents, which happens a few times in its life. Their reviews are bounded.
- A reading visits the stops that rest after a failed check. Only those whose trigger was false in a check of the last 5 s do, since [blocked stops](blocked-stops.md) are out of the index.

Each was timed three times by itself, as CPU time on a busy host, with orders that were made in memory.

| Walk | Orders | Time | What a fix needs, not built |
|---|---|---|---|
| An outside transaction | 1,000,000 open | 170 to 210 ms | An index of open orders by their calls, which every order would pay for. One that is built on first use would spare only the later blocks. |
| Marking dependents | 100,000 of one order | 18 to 20 ms | Marks by prerequisite, which changes the order of the reviews, and so needs a version. |
| A reading | 100,000 just sent back to rest | 9 to 12 ms | An index by both the check's block and its time, since either ends the rest. From version 8 only a reading of that block or an older one meets them. |
