# Bug 432: on slow blocks, a late source used up plain stops

**Found** by an independent tester, a model, on real processes. **Fixed**, but for [bug 441](bug-441-prices-without-simulations.md).

**How it showed.** On Ethereum's model, a venue took prices for 20 s and the source lagged by 24 s. All 20 plain orders, 10 of them stops, were signed and failed as `reverted`. On quick blocks, or under the guard, they waited.

**Cause.** The update call ran at the head's timestamp, which was up to 12 s old. So it passed bytes that no coming block could take.

**Fix.** Before a plain call with `append` is first signed, its update call also runs at the next block's time, through `eth_simulateV1`. That time allows for missed slots. If the run fails on every endpoint that makes it, the order waits for its source. No run is made for a block that is at most a second after the head.

| Lag on 12 s blocks | Failed before | Failed after |
|---|---|---|
| 24 s | 20 of 20 | 0, and `source_failing` shows |
| 14 s, with a `gas_limit` | 8 of 20 | 1, twice |
| None | 0 | 0 |

In the run that was examined, that one order missed the next block, and was mined in the one after. Its price grew too old once it was signed, which no sender can prevent.

**Options.** The gas trial already runs in a coming block. But an order with a `gas_limit` has none, and a failure there does not show whether the bytes or the order are at fault. Waiting whenever the new run goes unanswered would let one failing method stop sound orders. Neither was built.

**Not changed:** the recheck before a resend still reads at the head's time.

**Cost.** One `eth_simulateV1` for each feed in a check, on each endpoint that is asked. If a price lasts for less than a block, orders are signed only late in each block's interval.

**Test.** `TestNoCallIsSignedWithAPriceThatTheNextBlockWouldRefuse` fails without the fix.

**Why no judge saw it.** The manual allows a call to revert if its price grows too old before it is mined, and this looks the same on chain.
