# Bug 176: an order that is always skipped never rests where finality is quick

**Fixed.** An independent tester, a model, gave a guarded stop a trigger that was true in each check and false in the next block. On anvil, with 1 s blocks and two confirmations, it paid for 45 carriers in 90 s, and went on.

**Cause.** A skip counts against no limit. The rest that slows such an order, in the ledger's `goOn`, counted only the skips that are not final. With quick finality there are never three of those.

**Mend.** A skip also counts for ten minutes after it is final. The figures below are worked out from the rest, which is 0.2 s times the square of the skips past two.

| Skips that count | Carriers an hour, at length | Rest |
|---|---|---|
| Those that are not final | 1,800, as found | None |
| Also the last minute's | About 490 | About 7 s |
| **Also the last ten minutes'** | About 95 | About 40 s |
| All, for ever | Ever fewer | Ever longer, also for a sound stop that a price has brushed over months |

The fees are slowed, and end only with the order. Failing it after some skips was rejected, since a price that wavers could then take a trader's stop away.

## An independent test

An independent tester, a model, turned a stop's trigger false just before each of its carriers, on anvil. The stop had 8 tries in 20 s and 14 in two minutes, and a cancellation then ended it at once.
