# Bug 963: orders that awaited their block starved other rehearsals

**Found by** an independent tester, a model, in [the new rehearsals](a-lift-rests-on-no-check.md). **Fixed** before any release had it.

**How it showed.** Behind 1,500 suspended orders whose `min_block` was minutes away, ten sound ones showed no `would_have_gone` in 30 s.

**Cause.** A check of too old a block is repeated in a moment, and those repeats always went first.

**Fix.** An order gets no check before the chain has reached its block. New orders, quick repeats and slow ones are each first in turn, so runs whose resolver is silent cannot do the same.

**Test.** `TestOrdersThatAwaitTheirBlockHoldUpNoRehearsal`.
