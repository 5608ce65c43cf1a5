# Bug 320: after a final block's reorg, an order without `once` can end as `delayed`

**Fixed** in version 8, by a true reason: see the end. It is beyond the fault model. **Found** in the simulation by [a second reader of the judges](judges-read-again.md), a model. It has not been run on real processes.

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

## Version 8: a true reason

The table above dismissed another reason as a renaming. But two things were wrong, and only one was the lost try. `delayed` is documented as the end of an order with `once`, so a client that had none was told something false about its own order.

The rule is now stated: **an order that has ended gets no further try.** If its nonce is then used for nothing, and nothing is known against its call, it fails as `undone`. That covers its no-op, a no-op for its undone prerequisite, and a guard's skip for lateness.
A revert, a false condition or a cancellation keeps its own reason. An earlier try that is undone keeps `delayed`, since that decides whether it counts against `rearm`.

Reopening stays rejected, for the three bugs above. A client already has to act on this event, since it takes back a fill, and may send the call under a new key.

**Tests.** `TestAnUndoneOrderThatIsNotMinedAgainSaysSo` was the expected failure. `auditSumOfTries` has lost its exception from version 8, and takes `undone` only after a final block's reorg. The audit objects to it in any run.
`TestAnOrderWhoseFinalBlockWasUndoneIsNotConfirmed` expected `delayed`, and now expects `undone`.
