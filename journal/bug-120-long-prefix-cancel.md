# Bug 120: a long cancellation by prefix was never answered

**Found by** a model that ran the benchmarks on a machine which was short of CPU.

**How it showed.** `C2` ends by cancelling its flood. With 97,000 included orders under the prefix, the call had no answer after 90 s.
To show the cause, a cluster got 60,000 signed orders and then 100 stops whose keys sort last, and its executors were frozen for 200 ms in every 210. One pass took 27 s.
`kestrel cancel` and the TypeScript client both gave up, and all 100 stops stayed live.

**Cause.** The executor goes through the open orders page by page, and a signed order stays open, so each try went through all of those again. Both clients end a try after 8 s.

**Fix.** A request may be `stepwise`. It then stops after a second, and answers with a position that also holds each shard's last key. The clients go on from there, so a try that fails costs one step.
A shard that fails keeps its place while the others finish. The command's `--timeout` and the TypeScript client's `timeoutMs` now apply to each step, or a long enough pass would have outlasted those in the same way.

| Option | Verdict |
|---|---|
| Double each try's time | An election would still cost the whole pass, and a hanging executor would cost ever more. Not built. |
| One key for all shards, as in a listing | A shard that fails would stop the others. Not built. |
| A key for each shard, in the position | Chosen |

**Tests.** `TestACancellationByPrefixThatTakesTenSecondsIsAnswered` was the open test, whose executors now know of steps. Those in `api/sweep_test.go`, and two in the TypeScript `retries.test.ts`, came with the fix.

**On real processes.** The same case, on a busier machine where one pass took 41 s: both clients answered, in 54 and 66 s, with exact counts and no stop left.
A run on two shards, with a load of about 190 on seven cores, failed: the frozen executors lost their leases, the stores changed leader every 2 s, and no step was answered for 10 s. Both clients said that the outcome was unknown.

**Cost.** One round trip for each second of work. A client of version 4 still asks for the whole pass at once, and must be updated.

## What is left

Nothing.
