# Bug 171: a carrier on a dead lane holds its members

**Fixed.** A try stayed open until its carrier's nonce was final, though the guard skips it once the carrier's time has passed. A lane that is paused or unfunded may never use that nonce.

An independent tester, a model, showed it on real processes with finality of 5 s. After 70 s a cancelled and an expired member had not ended, and an urgent `exclusive` order still waited behind a stop that had been a member. Three lanes were healthy. Funding the lane ended the members truly.

## The rule

Once a final block is past a carrier's time and lacks the carrier, its tries [lapse](lapsed-tries.md). Each order then goes on or fails as after a skip, and its tag and its set are free.
The lane still fills the nonce when it can, at the carrier's own cost. `model/guard.pml` already had the rule, and breaks a promise if any block will do in place of a final one.

| Question | Options | Chosen, and why |
|---|---|---|
| Whose timestamp | The first endpoint's; require two to be equal; the earliest of those that agree on the block | The earliest. A first draft took one endpoint's, with which one liar fails an order that then trades. Requiring equality would let that liar stop plain orders too. An early timestamp only delays a lapse. |
| Blocks that are reported from pushed headers | Trust them, or give them no time | No time, since a header is one endpoint's word. A block is read in full at least every 30 s. |
| Which carriers | All; or only those of which no member is still due, or whose lane is paused or cannot pay | The second. The first was built, and never committed. With tips above the ceiling for ten minutes, it sent orders again and again until they failed, where `TestATipBetweenTheTwoCeilingsEndsNoGuardedOrder` wants them confirmed. It also needed two more rules, lest a shunned stop come back for ever. |
| Whether a lapse counts against `rearm` | Always, or only if the carrier has a no-op for its own trouble | The second, since a dead lane is no fault of the order. A lapse itself ends only an order with `once`. |
| How a tag or a set learns of it | Remove the slot from each group, as the draft did, or keep one mark for each lane | The mark. A group keeps only its newest slot in a lane, so carriers lapse in the order of their nonces, and only behind final ones. |

It costs no calls, and eight bytes for each block. A carrier that waits out its time behind high fees is paid for in vain, as it was before.
A halted lane's carriers do not lapse, nor do any during a recovery, since the ledger may then be wrong about what was mined.

The scenarios are in `internal/lab/dst/dead_lanes_test.go`. Those with a paused lane failed before.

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

[An independent test](lapsed-tries.md#an-independent-test) found no wrong answer in this rule.
