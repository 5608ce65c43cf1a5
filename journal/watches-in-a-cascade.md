# Watches in a cascade

**The problem.** A [watch's](watches-in-the-ledger.md) run is signed only on an answer younger than `max_head_age`. Each was resolved as it fired, and again if that answer was stale at its turn.
At W2's full size of 4,000 loans, the p99 of first liquidations was 50.1 s, where the same loans from a client took 40.0.

The count of first liquidations in each block showed why. It was about 200 for six blocks, and then 91, 173, 211, 107. Twelve seconds after the crash, the answers of all that still waited went stale together.
The scheduler walked the whole line, put each run to sleep and asked about all of them. Second liquidations, whose answers were new, took the blocks meanwhile. That came again every 12 s, so the work grew with the square of the queue.

**The design.** A fired run sleeps in a line of its watch's, and is resolved once fewer orders are ahead of it than 300, and those that were signed in the last quarter of `max_head_age`. It is shown as waiting for room, with its place.

| Option | Verdict |
|---|---|
| Leave runs in the scheduler's line, refresh its front, and stop at one that is stale | Rejected on paper. A resolver that answers slowly would hold up every client's order behind its runs. |
| One line for all watches | Rejected on paper, for the same reason between watches. |
| A fixed window | Rejected on paper. Ethereum takes 17 orders a second, and a quick chain thousands. What is small enough to stay fresh on one would set the pace on the other. |
| Let a run with a fresh answer skip that line | Built first, and dropped unmeasured. A second run may be fresh when it fires and is stale at its turn, so those would go to sleep in a crowd again. |
