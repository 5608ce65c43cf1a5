# Bug 386: with blocks slower than 20 s, a gap can pass 60 s

**Open.** [The wall clock](wall-clock.md) made this a condition in the guarantees. A review of those, by a model, found that it is a broken promise.

**Cause.** A call gets two blocks, and its no-op needs a third. With 25 s blocks, that is 75 s for a call that is signed just after one.

**Left to try.** Between 20 and 30 s, a call could get one block. It would then never be bumped, and any block that passed it over would cost its try. Above 30 s, not even a call and its no-op fit. No preset has blocks slower than 12 s.

**Test.** `TestOpenBug386AGapIsFilledInTimeWithBlocksOf25Seconds` is expected to fail.
