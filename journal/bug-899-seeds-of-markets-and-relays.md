# Bug 899: seeds of markets, and of storms behind relays, that fail

**Open.** The simulation found it, on more seeds than CI plays. These ran at 9330de2d. None lost or doubled an order.

| Test | Failed | How | Who is wrong |
|---|---|---|---|
| `TestMarkets` | 187, 351, 377 and 431, of 500 | A sound call gets a no-op. In 187 two were blamed as `unincludable` after 25 s, most of which a fee past the ceiling took. | The product. Only 187 was read. |
| `TestGuardedMarkets` | 140, 231 and 248, of 250 | Sound carriers get no-ops. | The product. It looks like [bug 340](bug-340-carriers-without-room.md), and was not traced. |
| `TestPrivateSeeds` | 800307 and 800380, of 250 | One never settles, and in one an order is `delayed` twice. In 800304, which failed at d67b08e3, calls that the relay drops take the only lane in turn, for 26 s each. | The product: [bug 188](bug-188-reverts-that-no-check-shows.md). |

**[Wide gas limits](bug-751-other-mixes-of-members.md) made the second row far more common.** Of the first 150 seeds, one fails just before b927de3d, and 13 at it. 734014d7 brought it back to the 3 of 250 of version 8's release.

## Two seeds where the judge was wrong

**`TestGuardedSeeds` 487, "fails without cause: expired".** An order expired at 2.3 s, while a guarded try was open. It ended at 3.1 s, under a new leader and with two clocks wrong.
The judge held the deadline against the time of the second entry. It now takes the entry that gave the order its failure too, and still requires that the true time had passed.

**`TestTreasurySeeds` 1095 at 70a418de, "has 1 effects, against its end".** A restore lost a top-up that had been mined. The last leader's file lacked that chain, so it had no treasury there, and looked up no lost top-up.
The ledger knew of the call, and no order said anything untrue. The judge now asks for no order in just that case. I first suspected a transaction that a wallet had sped up, but the mined one was Kestrel's own.

**Test.** `TestOpenBug899MarketsAndStormsBehindRelaysPass` plays these seeds with `KNOWN_BUGS=fail`.
