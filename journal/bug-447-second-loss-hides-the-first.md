# Bug 447: after a second loss, the time to replay from leaves out the first

**Narrowed, and still open.** An independent tester, a model, read it in the code. I showed it on real processes.

**How it showed.** A restore lost a stop and a cancellation, and the recovery ended before their client had replayed. After a second restore, `kestrel recover` said that the state had everything up to a time 11 s after the lost stop.
A client that goes back only that far leaves out the cancellation. That order stays held, and runs if an operator releases it.

**Cause.** That time is the newest order's, which was a no-op of the first fence. Only a recovery that had not ended passed its own time on.

**Fix,** from version 7. A recovery also passes it on while any order is held, since that shows a client that has not replayed. `TestASecondLossKeepsTheFirstsTimeWhileOrdersAreHeld` failed first. The first case now prints a time before the lost stop.

**Why no judge saw it.** The simulation's clients replay everything, whatever the time.

**Cost.** An order that is left held makes each later recovery ask for a longer replay.

## What is left

If nothing is held, the stores cannot know whether a client has yet to replay. `TestOpenBug447ASecondLossKeepsTheFirstsTimeThoughNoOrderIsHeld` is expected to fail.

Always keeping the first time was not built: one restore would have every later one replay all orders since. Left to try is to print each earlier loss's span beside the newest.
