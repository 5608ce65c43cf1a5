# Bug 899: seeds of markets, and of storms behind relays, that fail

**Open for markets, and [fixed behind relays](#behind-relays).** The simulation found it, on more seeds than CI plays. These ran at 9330de2d. None lost or doubled an order.

| Test | Failed | How | Who is wrong |
|---|---|---|---|
| `TestMarkets` | 187, 351, 377 and 431, of 500 | A sound call gets a no-op. In 187 two were blamed as `unincludable` after 25 s, most of which a fee past the ceiling took. | The product. Only 187 was read. |
| `TestGuardedMarkets` | 140, 231 and 248, of 250 | Sound carriers get no-ops. | The product. It looks like [bug 340](bug-340-carriers-without-room.md), and was not traced. |

**[Wide gas limits](bug-751-other-mixes-of-members.md) made the second row far more common.** Of the first 150 seeds, one fails just before b927de3d, and 13 at it. 734014d7 brought it back to the 3 of 250 of version 8's release.

## Behind relays

At 97159673, 8 of the 600 seeds of `TestPrivateSeeds` from 800000 failed. Each had *traps*: calls that pass every check, and that the relay drops ([bug 188](bug-188-reverts-that-no-check-shows.md)).

| Seeds | What showed | Cause | Who was wrong |
|---|---|---|---|
| 800082, 800107 | Sound orders were still queued after six minutes. | Two traps took turns in the only lane. Each had its [rest](suspects.md) while the other blocked, so the queue got one batch in 25 s, and `low` orders none. | The product |
| 800307, 800452, 800545, and those two | "No recovery within 6m0s" | Three traps with five tries of 25 s each take over six minutes of one lane, and the checker forbids a shorter try. The judge excused that time for its limit, but not for the point at which it gave up. | The judge |
| 800007, 800188, 800380 | An order was `delayed` twice. | A lone lane shows that the relays work only between two tries. The storm sent its sound order beside the second try, so it was mined too late for that one. | The storm |

**Fix.** A lane notes when it last held a suspect. For 25 s after that no other takes it while other orders are ready, unless it is urgent or would expire. A new leader has forgotten that, which costs the queue one turn.
**Cost.** Behind a backlog, a sound call that miners shunned once may go 25 s later.

The judge now gives up five minutes after its limit, with the traps' time taken off both. `rearm` and `auditDelays` bound that time. The storm sends a sound order beside each try. A trap with no order beside it is still bug 188.
`TestCallsThatTakeTurnsToBlockALaneLeaveItToABacklog` failed first.

## Two seeds where the judge was wrong

**`TestGuardedSeeds` 487, "fails without cause: expired".** An order expired at 2.3 s, while a guarded try was open. It ended at 3.1 s, under a new leader and with two clocks wrong.
The judge held the deadline against the time of the second entry. It now takes the entry that gave the order its failure too, and still requires that the true time had passed.

**`TestTreasurySeeds` 1095 at 70a418de, "has 1 effects, against its end".** A restore lost a top-up that had been mined. The last leader's file lacked that chain, so it had no treasury there, and looked up no lost top-up.
The ledger knew of the call, and no order said anything untrue. The judge now asks for no order in just that case. I first suspected a transaction that a wallet had sped up, but the mined one was Kestrel's own.

**Test.** `TestOpenBug899MarketsPass` plays these seeds with `KNOWN_BUGS=fail`.
