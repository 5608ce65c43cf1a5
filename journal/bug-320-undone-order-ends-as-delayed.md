# Bug 320: after a final block's reorg, an order without `once` can end as `delayed`

**Open,** and beyond the fault model. **Found** in the simulation by [a second reader of the judges](judges-read-again.md), a model. It has not been run on real processes.

**How it shows.** An order is confirmed, and its final block is reorganised away. The operator resumes the chain, and Kestrel sends the call again. If that is not mined in time, a no-op takes its nonce, and the order fails as `delayed`.
Any other order without `once` would get a further try. The end is true in that the call has no effect, but a sound order is lost.

**Cause.** An undone order keeps its end while its slot is open, and `endAgain` can only give it another end. It never passes through `endTry`, which decides whether a try is owed.
The same holds for an undone order that gets a no-op while it waits for an undone prerequisite. Version 6 failed both too, as `unincludable`.

| Option | Verdict |
|---|---|
| Another reason | The order would still be lost. `unincludable` blames miners without evidence, and a new word would only rename the bug. |
| Void the try, and open the order again | Tried in the simulation, and **undone**. See below. |

That took a dozen lines in `endAgain`, and a plain or guarded order then confirmed on its second try. But it made worse bugs:

- An order that was cancelled while it showed `undone` was signed again. A cancellation of an ended order is answered as too late, and leaves no record.
- A member of an `oco` set failed as `superseded` by itself, since its set stays won. Most stops are in such a set.
- A dependent failed as `dependency_failed`, and its prerequisite then confirmed.

So the fix must also record such a cancellation, take back a set's win, and keep dependents waiting. Clients would have to learn that an order can open again. All that is left to try.

**Test.** `TestOpenBug320AnUndoneOrderWithoutOnceDoesNotEndAsDelayed` shows the first case. The prerequisite's case comes from reading the code.

**Why no judge saw it.** None tied `delayed` to `once`. `auditSumOfTries` now does, but not on a chain whose final block was reorganised. The fix should delete that exception.

**Until then,** the order's new event tells its client, which can send the call under a new key.
