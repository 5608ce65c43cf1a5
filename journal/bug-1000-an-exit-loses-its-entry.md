# Bug 1000: an exit gets a no-op, though its entry is mined 3 s later

**Fixed,** by undoing a2f0bd2e. No release had it. An independent tester, a model, found it on real processes.

**How it showed.** An entry and an exit of one tag were mined from two addresses, and a reorg forgot both. The exit got a no-op before the entry was mined again. With `once` it failed, and the position stayed open.

**Cause.** To [clear lapsed calls sooner](lapses-in-a-reorg.md#the-wait-for-a-tag), a failing call stopped waiting for its tag once a simulation of the earlier calls left its failure as it was. Two ordinary venues fool that:

- One lets no position close in the block that opened it. The simulation ran both in one block.
- One fills an entry only within its limit, and otherwise succeeds with no effect. The reorg had also undone a price, which came back before the entry.

**Why it was undone, and not mended.** A further simulated block would mend the first, and counting logs the second. But what a call does depends on the state in which it is mined, so each such rule leaves another venue. The wait costs time, and the guess costs an order.

**Test.** `TestAnExitWaitsForAnEntryThatWouldNotFillYet` fails with a2f0bd2e.
