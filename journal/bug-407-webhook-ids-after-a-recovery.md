# Bug 407: after a recovery, some webhook events get new IDs

**Open. Found by** a model that read the manual, which admitted it. It needs a restore.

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
