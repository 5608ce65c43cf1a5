# Bug 899: seeds of markets, and of storms behind relays, that fail

**[Narrowed for markets](#in-markets), and [fixed behind relays](#behind-relays).** The simulation found it, on more seeds than CI plays. These ran at 9330de2d. None lost or doubled an order.

| Test | Failed | How | Who is wrong |
|---|---|---|---|
| `TestMarkets` | 187, 351, 377 and 431, of 500 | A sound call gets a no-op. In 187 two were blamed as `unincludable` after 25 s, most of which a fee past the ceiling took. | The product. Only 187 was read. |
| `TestGuardedMarkets` | 140, 231 and 248, of 250 | Sound carriers get no-ops. | The product. It looks like [bug 340](bug-340-carriers-without-room.md), and was not traced. |

**[Wide gas limits](bug-751-other-mixes-of-members.md) made the second row far more common.** Of the first 150 seeds, one fails just before b927de3d, and 13 at it. 734014d7 brought it back to the 3 of 250 of version 8's release.

## In markets

Three causes are mended. Each wasted a block that a call could not spare.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 351, 377 | A pool kept 16 calls of a sender and hid the rest. The block that took those 16 was not judged for the next, which was sent again only after an empty one. | On slow blocks, a lane that cannot see the pool resends when a block with room stops at its call. | `TestCallsThatAPoolHasDroppedWasteNoSlowBlock` |
| 769, which looks like the former 187 | A sequencer forgot a call that the base fee had passed. When that fell, its patience was over, and it was called `unincludable` at the very block that would have had it sent again. | It is sent again as soon as its price will do. | `TestACallIsSentAgainAsSoonAsItsPriceWillDo` |
| Guarded 155, 248 | Newer calls of ours passed an old carrier, for a tip 4% higher or because they were smaller. | After two slow blocks, such a call offers a quarter over the market. | `TestACallThatHasQueuedForTwoSlowBlocksGoesAheadOfNewerOnes` |

Each test fails without its fix. The cost is a resend of a lane's open calls, and one bump of an old call. That was a fifth more bumps in these cascades, in a trial that bumped old calls of every size.

Of seeds 1 to 1,500, about 150 have 12 s blocks. Of those, 8 plain and 21 guarded ones failed before, and 5 and 13 do now. With quick blocks 2 and 1 fail. Seeds 187, 431 and guarded 140 pass, but they may only have drawn other runs.
Of 800 new seeds from 899000, 9 plain and 10 guarded ones fail. So it is still about one run in a hundred.

**What is left,** of the 21 that fail among the first 1,500:

| Runs | Cause | Why it stays |
|---|---|---|
| 11 | Blocks cost more than `fee_ceiling` for a time, and the call queues before or after it. Where that was read, it was 35 s. | The 60 s go on counting, as in [bug 385](bug-385-a-price-between-the-ceilings.md). The judge excuses that only past 40 s, and was left as it is. |
| 9 | A wave of three slow blocks of urgent orders passes calls that were signed before it. | Urgent orders go first, and a signed nonce has 60 s. Letting old calls outbid urgent ones mended only 2 guarded runs of 15, and was not kept. |
| 1 | After a halt, a large carrier finds no room. | [Bug 340](bug-340-carriers-without-room.md) |

They are sorted by each run's faults, and only some were read block by block.

## Behind relays

At 97159673, 8 of the 600 seeds of `TestPrivateSeeds` from 800000 failed. Each had *traps*: calls that pass every check, and that the relay drops ([bug 188](bug-188-reverts-that-no-check-shows.md)).

| Seeds | What showed | Cause | Who was wrong |
|---|---|---|---|
| 800082, 800107 | Sound orders were still queued after six minutes. | Two traps took turns in the only lane. Each had its [rest](suspects.md) while the other blocked, so the queue got one batch in 25 s, and `low` orders none. | The product |
| 800307, 800452, 800545, and those two | "No recovery within 6m0s" | Three traps with five tries of 25 s each take over six minutes of one lane, and the checker forbids a shorter try. The judge excused that time for its limit, but not for the point at which it gave up. | The judge |
| 800007, 800188, 800380 | An order was `delayed` twice. | A lone lane shows that the relays work only between two tries. The storm sent its sound order beside the second try, so it was mined too late for that one. | The storm |

**Fix.** A lane notes when it last held a suspect. For 25 s after that no other takes it while other orders are ready, unless it is urgent or would expire. A new leader has forgotten that, which costs the queue one turn.
**Cost.** Behind a backlog, a sound call that miners shunned once may go 25 s later.

The judge now gives up five minutes after its limit, with the traps' time taken off both. `rearm` and `auditDelays` bound that time, and at most 15 minutes of it count. The storm sends a sound order beside each try. A trap with no order beside it is still bug 188.
`TestCallsThatTakeTurnsToBlockALaneLeaveItToABacklog` failed first.

## Two seeds where the judge was wrong

**`TestGuardedSeeds` 487, "fails without cause: expired".** An order expired at 2.3 s, while a guarded try was open. It ended at 3.1 s, under a new leader and with two clocks wrong.
The judge held the deadline against the time of the second entry. It now takes the entry that gave the order its failure too, and still requires that the true time had passed.

**`TestTreasurySeeds` 1095 at 70a418de, "has 1 effects, against its end".** A restore lost a top-up that had been mined. The last leader's file lacked that chain, so it had no treasury there, and looked up no lost top-up.
The ledger knew of the call, and no order said anything untrue. The judge now asks for no order in just that case. I first suspected a transaction that a wallet had sped up, but the mined one was Kestrel's own.

**Test.** `TestOpenBug899MarketsPass` plays these seeds with `KNOWN_BUGS=fail`.
