# Bug 120: a long cancellation by prefix is never answered

**Found by** a model that ran the benchmarks on a machine which was short of CPU. **Open.** There was no time for a fix.

**How it showed.** `C2` ends by cancelling its flood. With 97,000 included orders under the prefix, the queued ones were cancelled within 20 s, but the call had no answer after 90 s. `C5` had failed in the same way, with 58,000.
The same seed of `C2` passed on a quieter machine.

**Cause, by reading.** The executor goes through the open orders page by page, and a signed order stays open, so each try goes through all of those again. Both clients end a try after 8 s.
If one pass takes longer, none finishes, and each hedge adds to the load. The passes were not timed. The last release has the same limit, and was not run.

**Test.** `TestOpenBug120ACancellationByPrefixThatTakesTenSecondsIsAnswered` has executors that take 10 s. Its control, with 5 s, passes.

**Left to try.** A try that ran out of time could double the next one's, in both clients. Or the executor could answer with the key that it has reached, and the client go on from there.
