# Bug 842: `lift --cancel` cancelled stops that fired after it had returned

**Found by** an independent tester, a model. **Fixed** in version 9.

**How it showed.** Beside 100,000 fired stops, others first fired just after the command had returned, and were cancelled.

**Cause.** The sweep judged each order as it was when the sweep reached it, and the command did not wait for the sweep.

**Fix.** The lift takes only what was due by its own entry: see [the design](a-lift-rests-on-no-check.md). The same cause let a revision move an order out of the sweep's reach, or into it, and that has ended too.
The command repeats its request until no shard is cancelling, or says that some still is.

**Test.** `TestWhatALiftCancelsIsFixedByItsEntry`.
