# Bug 102: one tag could fill the room for trigger calls

**Found** by an independent tester, a model.

**How it showed.** 256 stops of one tag, with 16 KiB triggers, filled a chain's 4 MiB. Another team's urgent stop got 429, under `healthy`.

**Cause.** That bound was first come, first served, and nothing warned of it.

**Fix.** Each distinct call counts against the tag that first needed it. Past nine tenths of the room, a tag that has a hundredth gets no new call, and `shard_full` warns. Only the leader acts on the count, so no log entry's effect changes.

**Test.** `TestOneTagCannotTakeAllTheRoomForTriggerCalls` fails without the fix. On real processes the other team's stop gets 202, as in the control, and `status` warns.

**Cost and limit.** One tag can have 9,000 distinct calls, not 10,000.

**One token with many tags** still took all of it. Calls are now counted by token too, and a token stops once the room that is used, plus a twentieth of its own, is the whole. So whoever has less than the largest still has room.
`TestOneTokenWithManyTagsLeavesRoomForTriggerCalls` fails without that. On real processes one token got 244 calls of 16 KiB, and another's stop got 202, where it had got 429. A cluster with one token now has about 9,500 distinct calls, not 10,000.

**A batch passed both reserves.** An independent tester, a model, sent 10,500 stops in requests of 1,000, and one token got all 10,000 calls. Every order of a request, and of those still on their way through the log, was admitted against the same old count.
The leader now counts a new call from when it admits the order until that is applied (`ledger.Claims`). `TestTriggerCallsCountBeforeTheirOrdersAreSaved` fails without that. On real processes the token got 9,524, and another's stop got 202.
