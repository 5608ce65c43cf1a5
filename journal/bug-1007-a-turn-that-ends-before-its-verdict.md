# Bug 1007: after a failover, a stop that always reverts was `delayed`

**Fixed.** The mixed soak found it at seed 1109, as one untrue reason.

**How it showed.** A reorg dropped a signed stop whose call had come to revert. It stood first in its lane from 50 s, and its leader was paused at 52 s. At 57 s it got its no-op as `delayed`, though its check had failed for 7 s. Such a try should end as `simulation_reverted`.

**Cause.** A stop's check must fail for 5 s before that counts. A lane that is built anew, after an election or with a new holder, begins those again. The clock goes on, so the call's turn ended just before its verdict.

**Fix.** While the first call's own check fails, its turn lasts until 2 s after that grace. That never passes the line's last turn, and does not hold after a restart, when a whole chain waits.

| Not chosen | Why |
|---|---|
| The stores keep since when it has failed | A new holder would stop an order on checks that it never saw. |
| Give the failure as the reason when the turn ends | A moment's wick would count against a stop. |

**Cost.** A call whose check begins to fail late in its turn blocks its lane up to 7 s longer, within the 60 s.

**What is left.** A failover less than 5 s before the last turn, at about 35 s, still gives `delayed`. The 60 s come first there, and the try counts against nothing.

**Test.** `TestAStopWhoseCheckKeepsFailingGetsThatReasonThroughAFailover` failed first in all eight cases.
