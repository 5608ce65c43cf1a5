# Bug 21: triggers with large results used up the executors' memory

**Found by** an independent tester, a model.

**How it showed.** With 9,000 stops on a view that returns 16 KB, the chain's follower passed 4 GB in 10 s. Killed at a limit, it handed the same work to the next executor.

**Cause.** Requests in flight were bounded by their calls, never by their bytes. Each reply could have 64 MiB, and every result was kept whole although one word was wanted.

**The fix.**

- A reply to queries is read only up to 512 KiB. A larger one is asked for again when it has one of four turns for its endpoint, up to 8 MiB. Past that the request is halved, as before.
- Only the 64 words around the wanted one are decoded and kept.

Asking again wastes the node's work, but a request that waits for its turn then holds no buffer.

**Tests.** `TestLittleOfALargeResultIsKept` and `TestFewLargeRepliesAreReadAtOnce` were written with the fix, and each fails with its half taken out. On real processes, for 40 s:

| Stops, and bytes a result | The largest executor, by the tester | Now |
|---|---|---|
| 9,000 of 16,000 | Stopped at 4 GB | 838 MB |
| 1,000 of 250,000 | 6.2 GB | 706 MB |
| 9,000 of 32, the control | 169 MB | 220 MB |

**Cost.** A large result costs a second request, and many of them are read late. A result of over 4 MiB cannot be read, and its order says so.
