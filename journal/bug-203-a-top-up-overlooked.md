# Bug 203: a new leader overlooked an open top-up

**Found by** seed 738 of `TestTreasurySeeds`, while the logs of format 6 were being recorded. CI plays only the first 50.

**How it showed.** A key got a second top-up while its first was still open. Both went to the cluster's own key, and the signers' cap still held.

**Cause.** A new leader read only the top-ups of the last two days. After a power loss the stores' clocks had not yet agreed, so it went by its own, which was ten days ahead.
It never looked again in that term. So it would not have withdrawn that top-up either, had its key been halted. An outage of two days would hide one in the same way.

**Fix.** The two days now count back from the newest top-up, by the ledger's own times. That takes one more binary search for each chain and term.
Waiting for the clocks to agree was set aside, since it does nothing for the outage.

**The test.** Its first forms passed without the fix. A shunned top-up blocks the treasury's lane, so no second can begin. And one wrong clock among running stores is outvoted at once.
`TestALeaderWhoseClockIsDaysAheadFindsAnOpenTopUp` restarts the stores with clocks that all differ.

**What was left.** An independent tester, a model, found in the simulation that the newest top-up's time is no better than the clock of the leader that began it. If that was days ahead, the next leader overlooked all earlier ones, and paid a key again.
So the latest 256 numbers are now read whatever their times. Taking the earlier of that time and the leader's own would still fail with two such leaders in a row. The test is `TestAnOpenTopUpIsFoundBehindOneThatWasBegunDaysAhead`.
