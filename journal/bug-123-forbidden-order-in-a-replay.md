# Bug 123: a 403 for one order kept a replay from ever finishing

**Found by** a model, by reading. The last release does the same.

**How it showed.** Only in tests, against scripted executors. An order can be heard during a recovery and refused with 403 afterwards, as when its `oco` set has come to be another team's. `Replay` then returned an error and no results, however often it was called.

**Cause.** Both clients took a 403 for no answer about the order.

**Fix.** Once no shard is recovering, it is that order's result. During a recovery it still ends the replay, with an error that names the cause. The stores have not heard of such an order, so its transaction could be given to another key.

**Tests.** `TestAForbiddenOrderEndsAReplayOnlyDuringARecovery` and its twin in `replay.test.ts` failed first. It was not run on processes.

## A lead that is no bug

On processes, a shard that was restored to version 4 answered a replayed order that had expired with 422 `expired`, and its key then read 404. That is what the last release does, and stores of version 4 must agree on it.
The replay returns that failure. After `kestrel upgrade` during the recovery, the order was saved.
