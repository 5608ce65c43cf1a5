# Bug 101: a full log pipe stopped the leader, and with it the shard

**Found by** an independent tester, a model.

**How it showed.** The reader of the leader's standard error stalled, and the leader then had a warning to raise. No order was accepted for 30 s, and there was no election.

**Cause.** Lines were written at once, and warnings are logged under the store's lock.

**Fix.** Every node writes its log from a queue of 4,096 lines. A caller waits up to 100 ms for its own line, and not at all behind one that is overdue. Past the queue, lines are dropped, and the log later says how many.
A queue that nobody waits for would lose the last words of a node that exits. The watchdog of bug 59 would move the lead, but would leave that store, or an executor, stuck.

**Test.** `TestAStalledReaderOfTheLogDelaysANodeOnce`. It tests the new writer, so it could not be run before it.

**On real processes.** The tester's case and its control pass.

**Cost.** Lines can be lost while the reader stalls. The line that says so is plain text, even in a JSON log.

**A gap in the fix.** An independent tester, a model, found that a store which had to exit never did, since its last error went past the queue. That line is now waited for 5 s at most, in every command.
`TestAStalledReaderOfTheLogHoldsUpNoExit` tests the new function, so it could not be run before it. The tester's case and its control pass.
