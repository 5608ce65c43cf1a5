# Bug 873: subjects were missed if two endpoints left logs out, and said nothing

**Found by** an independent tester, a model. That is beyond the fault model, but providers often run the same node.

| How it showed | Cause | Fix |
|---|---|---|
| Two pruned endpoints: 136 of 300 lost, though the third had them | A slower endpoint skipped what a quorum had read. | A third reading takes each endpoint through the old blocks that it skipped, at one call a second. |
| Logs two blocks behind the heads: up to 12 of 30 lost | A head was taken as proof that the endpoint had that block's logs. | The newest range also covers up to eight blocks since the endpoint's last log. The third reading has every block again, within a round of its being final, or five minutes. |
| Replies cut at 100 logs: 200 of 300 lost | Any list counted as whole. | A count that is a multiple of 50, or a power of two from 64, is asked for in halves. |

| Not chosen | Why |
|---|---|
| Hold the cursor for the slowest endpoint | One with a limit of ten blocks would hold it for days, and each failover would read all that again. |
| Always overlap the last blocks | A cascade's logs would be fetched many times. A log shows that the endpoint has got that far, so only empty blocks are asked for again, and that takes no further call. |
| Let a round count teach the limit on ranges | One whole reply in fifty is round, so a long history would be read in ever smaller ranges. |

The third reading made a subject be resolved twice more often, when a second endpoint named it while its ballot was open. Such a log now waits for that ballot.

**Cost.** One more call for each endpoint in half a round. An endpoint that is slow over a long history gets a call a second until it is through.

**What is left.** The third reading is the follower's, and starts again from the cursor after a failover. Logs that every endpoint hides for good are never found, nor are those of a reply that is cut at another count.

**Tests.** `TestOldLogsThatOnlyTheSlowestEndpointHasAreFound`, `TestLogsThatEveryEndpointShowsLateAreFound` and `TestNoAnswerToALargeSearchStopsAWatchOrLosesASubject`.

**A fault of this fix.** A second tester, a model, placed exactly 50 stops in one block, behind endpoints without `eth_getBlockReceipts`. The search was doubted, the receipts were refused, and the two were repeated 800 times a second for ever. A round count now stands once the block's receipts have failed. `TestABlockWithARoundNumberOfLogsStopsNoEndpointThatLacksReceipts`.
So a search that every endpoint cuts at a round number also stood for good if the receipts failed just then, as a third tester, a model, showed. The follower now remembers such a block, and asks that endpoint for its receipts until it gives them: after a second, and then ever less often, down to twice a minute. `TestASearchThatWasCutIsMendedOnceReceiptsAreServedAgain`.
The cursor cannot wait for that, since the endpoints may never have receipts. So a follower that is replaced meanwhile takes its doubts with it. `TestOpenBug873ASearchThatWasCutIsMendedByTheNextFollower` is expected to fail.
