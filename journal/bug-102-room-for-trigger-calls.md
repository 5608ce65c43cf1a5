# Bug 102: one tag could fill the room for trigger calls

**Found** by an independent tester, a model.

**How it showed.** 256 stops of one tag, with 16 KiB triggers, filled a chain's 4 MiB. Another team's urgent stop got 429, under `healthy`.

**Cause.** That bound was first come, first served, and nothing warned of it.

**Fix.** Each distinct call counts against the tag that first needed it. Past nine tenths of the room, a tag that has a hundredth gets no new call, and `shard_full` warns. Only the leader acts on the count, so no log entry's effect changes.

**Test.** `TestOneTagCannotTakeAllTheRoomForTriggerCalls` fails without the fix. On real processes the other team's stop gets 202, as in the control, and `status` warns.

**Cost and limit.** One tag can have 9,000 distinct calls, not 10,000. A client that uses many tags can still fill the room, now under the warning.

**Still open.** `TestOpenBug102OneTokenWithManyTagsLeavesRoomForTriggerCalls` is expected to fail. One token with a tag for each stop takes all 256 calls of 16 KiB, and another token's first stop is refused. A fix must count the room by token too. There was no time to try that.
