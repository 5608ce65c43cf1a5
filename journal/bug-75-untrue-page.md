# Bug 75: the operators' page showed untrue things

**Found by** an independent tester, a model, in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 1.9996 coins read "2", and a revision lost digits | Floats | An order's amounts are exact, and a long revision stays text. The tables still round. | Browser: "shown exactly" |
| Runs of spaces collapsed | The style | They are kept. | The same |
| "All 12 lanes take orders" beside a `stuck` row | A fixed text | It counts them. | Browser: "the banner counts" |
| Paused lanes were shown as a paused chain, under the wrong name | A chain takes its lanes' commonest state | Each lane is the trouble. The text says who last changed the settings, which is all that is stored. | `TestEachTroubleSaysWhereItIsAndWhatToDo` |
| A base fee under the chain's floor | It was a forecast | The newest block's | `TestTheViewHasTheNewestBlocksBaseFee` |
| A paused chain drained in "150 ms" | The estimate ignored the lanes | None without a lane that works | `TestAQueueThatNoLaneServesHasNoTimeToDrain` |
| "7 min" for a queue that took about 80 s | Every order was counted at the pace of the lowest priority | Each priority goes at its own pace, in an order's `eta` too. | `TestOneLowOrderAddsLittleToTheTimeToDrain` |

Each test failed first. The last four are unit tests, and were not looked at in a browser.

**On real processes.** With 1,000 urgent, 7,000 normal and 1,000 low orders on Base's model, `status` said 45 s at first and 29 s five seconds later. The queue had drained after 45 s. That was one run.

**Cost.** None was found.

**A fault of that fix.** A later tester, a model, saw a base fee of 0 for up to 12 s after an election, since a new leader has seen no block. Until it has, it shows the fee that the last leader expected for the next block.
`TestTheViewKeepsItsBaseFeeThroughAnElection` fails without that, and the tester's case passes on real processes.
