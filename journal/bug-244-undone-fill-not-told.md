# Bug 244: a webhook heard of a guarded fill, and never that a reorg undid it

**Found by** an independent tester, a model. Under load with reorgs, 10 of 1,405 undone fills had no `sent`.

**How it showed.** A stop was skipped, ran after one reorg, and was undone by another. Its webhook asked for `included` and `sent`, as the manual says. Its last word stayed `included`, `succeeded`.

**Cause.** An order does not wait again for a try that it has given up. So it went from `included` straight to `waiting`, which that webhook had not asked for.

**Fix,** from version 7. When a reorg takes the shown try out of its block, the ledger first tells `sent`, and then the state that the order's tries give it.

Two other ways were rejected. Posting `waiting` to whoever asks for `sent` gives receivers a type that the manual lets them ignore. Making the order really wait for that try would leave a stop unarmed, and close it to revisions.

**Test.** `TestAFillOfATryThatWasGivenUpIsToldToBeUndone`. The simulation also demands that event in every run.

**Rerun.** On real processes the webhook's last word is `sent`.

**Why no judge saw it.** The judges compared the whole stream with the order's states, and it was true. None read it as a receiver of two states does.

**Cost.** One more event in that case.
