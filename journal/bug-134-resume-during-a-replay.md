# Bug 134: a resume in the middle of a replay saves its later orders first

**Closed in version 6,** where [a recovery looks up](looking-up.md) and ends paused. The rest of this page is about version 5.

**Found by** an independent tester, a model.

**How it showed.** 1,005 orders were lost, and none had run. With nothing to adopt, `resume` was accepted between the replay's two batches. The first had got `recovering`, and the second was saved at once.
So three of three pairs of exclusive orders traded in the wrong order, with each client. A stop whose two revisions lay on either side of the batches' border ended `expired`. Nothing ran twice, and no cancelled key ran.
With `resume` after the replay was heard, none of that happened.

**Cause.** A submission cannot say that it is only to be noted. `adopt` waits for every replay to be heard, but `resume` does not.

## What is left

**Not tried,** for lack of time to test either way from outside.

| Option | Against it |
|---|---|
| A batch that counts only while the recovery lasts | It needs a new field in the API, in the log's entries and in both clients. The ledger must judge it, since a resume can be ordered just ahead of it. |
| `resume` waits for every token's replay | The last release's clients never say that they are done, and its command has no flag to go on without them. |

The manual now tells the operator to wait for every replay, which is no fix. `TestOpenBug134AResumeInTheMiddleOfAReplayKeepsItsOrder` shows the bug.
