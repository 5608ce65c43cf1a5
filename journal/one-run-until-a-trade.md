# One run until a trade

**The problem.** Under the guard a client's stop waits for no finality, and a watch's did in three ways: after [a revert](bug-855-a-wick-kills-a-guarded-run.md), after [a no-op](bug-862-an-outdated-guarded-run.md), and after [a skip of an earlier version](bug-863-a-skip-holds-up-the-next-version.md).
Each time the watch wanted a new order. That may follow only a success, since a reorg could turn the old order's miss into a trade beside it.

**The design.** All the tries of one order share a ticket, through its revisions too, and a revision may name another `oco` set. So from version 9 a subject keeps its run until that succeeds. A new version is a revision,
a revert is retried, and terms that are disowned cost only their carrier a no-op. If a reorg lets an old version's try win, its set is won, the newer try is skipped, and the new version gets a run that follows that success.

| Option | Verdict |
|---|---|
| Drop `exclusive` | Rejected. After a reorg both versions would trade, though the second was checked without the first. |
| Give the new version's set the old one's ticket | Rejected on paper. Whichever wins uses up the other's set for good, so tickets would have to be replaced at finality. |
| Three retries, as a client's stop has | Rejected. The fourth revert would wait for finality again, and each new run would bring three more. It has 100, and the subject's pause counts each revert as it happens. |
| Revise a run whose tries are all final | Rejected. It holds nobody up, and a new one has its whole `max_fee`. |
| Cancel a newer run when an older one takes its version | Built, and removed. The set and the turn already keep them apart, and the newer one serves the next version. |

**The judge.** `TestARunTradesWhenAClientsStopDoes` and `TestGuardedTwinSeeds` keep one stop both ways, with finality after 60 blocks, through reverts, skips, moves, new versions, reorgs, elections and dead holders.
The run must trade within two blocks and a resolver's call of the client's. Version 8 fails it for each of the three bugs.
Every simulation with a watch also requires that no call trades behind more trades of its subject than some block had shown when it was signed.

The simulation's audit now accepts a carrier's no-op for a run that a block has disowned, where it wanted that run cancelled for the same cause. It also accepts `invalid` for an order that has expired on a chain which makes no blocks.
