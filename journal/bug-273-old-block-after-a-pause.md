# Bug 273: executors that woke signed on a block that was 8 s old

**Found** on real processes by an independent tester, a model, in a mixed load under many faults. It was not traced.

**How it showed.** After a pause of 10 s, executors signed up to 399 calls whose `checked_block` was up to 8.7 s old, with a `max_head_age` of 2.75 s.

**The trace.** My one run of that seed did not show it, and nor did pauses with reorgs and lagging endpoints. I had guessed at heads that waited in a socket, and at timestamps that run ahead. Both guesses were wrong.
The seed's list of faults had the answer: one of two endpoints froze 1.6 s into the pause, so its head was 8.1 s old as they woke.

**Cause.** A check rests on the newest block that two endpoints have. Nothing tested that block's age. An endpoint with too old a head was only marked late, and each check asks for heads, where any prompt answer took the mark off again.
Usually a second mark hid that: the endpoint's next head was overdue. But an executor that wakes has only just seen it advance.

**Fix.** An endpoint whose head is older than `max_head_age`, beside one that is further, is not waited for, whatever its marks. So its block is never the one that a check or a trigger rests on.

**Test.** `TestAnExecutorThatWakesSignsNothingOnTheBlockOfAnEndpointThatFrozeMeanwhile` failed before the fix.
On real processes, with just those two faults, the release signed 31 of 200 orders on the old block. It signed none so without the frozen endpoint, and this build signs none so with it.

**Why no judge saw it.** The simulation froze an endpoint only in stories without a pause.

**Cost.** None beyond the wait that the manual states for one endpoint of two.
