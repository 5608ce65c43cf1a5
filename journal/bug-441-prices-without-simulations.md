# Bug 441: without `eth_simulateV1`, a late price is judged at the head's time

**Found** while fixing [bug 432](bug-432-a-price-too-old-for-the-next-block.md), of which it is the remainder. **Open.**

If the endpoints do not answer the run of an update call in the next block, a plain order is signed on the check at the head alone. A source that is late by up to a block more than the venue allows then makes it revert.

Waiting instead would stop every such order on a chain that lacks the method. **Left to try:** `eth_call` with a block override of the time, where endpoints honour one.

`TestOpenBug441APriceIsTestedForTheNextBlockWithoutSimulations` shows it, for endpoints that lack the method.

## A rate limit is enough

An independent tester, a model, showed it on real processes whose endpoints serve the method. On Ethereum's model, prices lasted 20 s and the source lagged 24 s. Each run had 90 orders with a `gas_limit`, at 3 a second.

| Run | Failed as `reverted` | Of those, too old for the first block after the signature |
|---|---|---|
| A learnt limit of 30 requests a second, three runs | 5, 4, 4 | 2, 0, 2 |
| A stated quota of 30, with no refusals | 4 | 0 |
| No limit | 0 | 0 |

By reading, `LastingTest.Result` passes any run that is not answered, and so one that was refused for its rate. The other failures are not explained. They may be sends that the quota delayed. No run had the limit without the lag.

**Left to try:** wait if the run met a rate limit, and pass only where the method is lacking.
