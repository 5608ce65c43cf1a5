# Bug 407: after a recovery, some webhook events get new IDs

**Fixed** in version 8: see the end. **Found by** a model that read the manual, which admitted it. It needs a restore.

**How it shows.** A receiver that drops repeats by `webhook-id` alone can book twice. An independent tester, a model, also saw `waiting` as the last word on a confirmed order. Its replay got a new ID, and its second end was dropped as a repeat.

**Cause.** An order's end is named by its key and state, and keeps that ID. Any other event is named by its number, which a restore changes. So is an end that corrects an earlier one, or is from before version 5.

| Option, none of them built | Verdict |
|---|---|
| Name every event by its key, state, transaction and block | A block that is left and then returns gives `included` twice, and the receiver would drop the second. That loses an event within the fault model. |
| Add a count of the order's events | The restore loses the count. |
| Name a corrected fill like any other | A fill that one reorg undoes and another brings back would be dropped. |

Any new naming would also repeat events under two IDs during an upgrade, unless each event records its version. IDs that version 4 has sent cannot be changed.

The manual also had a plain fault. After `events.lost` it said to book the listed orders, whose events could still come with unseen IDs. It now says to book each key once, which covers all of these cases.

**Test.** `TestOpenBug407ACorrectedFillKeepsItsIDAfterARestore` is expected to fail.

## Version 8

A receiver must get an end when it believes something else, and drop it otherwise. So what matters is not whether an event corrects another, but whether the order has been in that end before.

The order now counts the events of each of its ends, in `Told`. **The first `confirmed` and the first `failed` are named by key and state,** as a recovery would name them, even if they are corrections.
A later one adds its count and its block's hash. The count keeps a fill apart that is undone and then returns in the same block. The hash keeps two histories apart whose counts are equal. Neither depends on the event's number.
An order that ended before version 8 counts as having told both. Events from before then keep their IDs, so the upgrade repeats nothing.

That also mends a case which nobody had reported. A fill that a reorg undid, and an operator then adopted again, was no correction, and so had the first fill's ID.

**Open states** have no steady name, as the table shows. Instead, a webhook gets none that was made during a recovery. The stream still has them, since its reader has a cursor and no IDs.

| Option, not built | Verdict |
|---|---|
| Name every end by its block's hash | A fill that moved in the lost history would be found again under a new ID, and booked twice. So would every end that version 7 had posted. |
| Let through a `sent` that takes back an `included` | The kept state's `included` may have been undone and mined again in the lost history. That `sent` would then be the last word on a confirmed order. |

**Cost.** A receiver of open states misses those of a recovery, and an `included` that a reorg undoes meanwhile is not taken back. It has had `events.lost` by then, and the manual says what to do.

**Tests.** `TestACorrectedFillKeepsItsIDAfterARestore` was the expected failure. `TestEachEndOfAnOrderIsCountedByItself` has the ledger's side, and `TestOnlyEndsArePostedDuringARecovery` the open states.
