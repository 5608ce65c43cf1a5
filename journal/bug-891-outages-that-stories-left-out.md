# Bug 891: a late stop's story said that it was on time

**Found by** two independent testers, both models. **Fixed.**

**How it showed.** Two of three endpoints were down for 22 s, and the stores held an election near the end. Or the leader was paused for 8 s. A stop that the price had crossed meanwhile had no `unread_ms`.

| Cause | Fix |
|---|---|
| A new leader took the last observation in the ledger for the last reading. One endpoint is enough for blocks to be followed, and not for a trigger to be read. | An observation that reads nothing carries the time and block of the last that did, and the ledger keeps them. That is version 9. |
| A new follower's first report said that no call had gone unanswered for any time, and so counted as a reading. The simulation showed this once the first was mended. | A report counts only if its calls have had an answer. |
| A leader that woke first took the observation that had waited for it. That was of few blocks, so the silence looked like a quiet chain's, and ended there. | A late reading of few blocks ends no silence. The next one does. |

The last needs one flag in the leader. Forgetting it is safe, since it goes to the ledger like the first.

**Cost.** An observation during an outage has 20 more bytes. After a quiet chain's silence, an outage's length may be one block too long.

**Tests.** `TestAStopTellsOfAnOutageThroughAnElection` and `TestAStopTellsOfAPausedLeader`. On real processes the stories now give 23.8 s and 8.1 s.

**The checker had the second mistake too.** It took that first report for a reading, and so allowed too little `unread_ms` in six seeds once the leader told the truth. It now counts such a report as the leader does.
It also counted a reading that was lost with its leader, and could fire nothing. Two seeds past the usual ones showed that, where leaders fell one after another. A reading now counts once the log has it.
