# Bug 171: a carrier on a dead lane holds its members

**Open.** A try stays open until its carrier's nonce is final, though the guard skips it once the carrier's time has passed. A lane that is paused or unfunded may never use that nonce.

An independent tester, a model, showed it on real processes with finality of 5 s. After 70 s a cancelled and an expired member had not ended, and an urgent `exclusive` order still waited behind a stop that had been a member. Three lanes were healthy. Funding the lane ended the members truly.

**The mend** is to close such tries once a final block is past the carrier's time. Endpoints must first agree on that timestamp, which they do not compare today. Otherwise one liar could end an order that can still run. The audit and the soak's judge would have to learn the rule too.

## What else was tried

Seven random runs of some 4,000 orders mixed `oco`, `after`, `exclusive`, revisions, cancellations and deadlines. They had stuck, unfunded and paused lanes, killed nodes, reorgs that revive carriers, moves between two guards and plain, nodes whose files differ, two shards, a lying endpoint, a restore and a rollback. Another turned the guard on after an upgrade under load.
By the venue's logs, no order ran twice, on a false condition, out of turn or after a final answer, and none ended untruly. All runs were on the simulator, and none undid a final block.

| Chain | Most blocks from submission, behind a stuck nonce | Blocks from an entry to its stop's trade |
|---|---|---|
| 9001 | 5 | 1 |
| The model of Base | 7 | 1 |
| The model of Ethereum | 4 | 1 |
| 9003, where any transaction waits 1 to 3 | 8 | 1 to 3 |

Each is one run.
