# Bug 57: under overload, a third of what was mined was no-ops

**Found** earlier as a small matter. An independent tester, a model, showed its size.

**How it showed.** On the model of Base, with 1,000 orders a second that had 6 s to live, 13,793 paid no-ops were mined beside 28,913 calls.

**Cause.** In a lasting overload the first order in line is always about to expire. It was signed if it outlasted the next block, though that block was already full of signed orders.

**Fix.** In a backlog, an order that is not urgent must also outlast the gas that is signed ahead of it, with a margin.

| One run each, on real processes | Calls | No-ops |
|---|---|---|
| Counting what is signed ahead | 37,443 | 2,681 |
| With a margin of 750 ms too | 37,539 | 1,318 |
| With that margin, and whole blocks only, as kept | 37,472 | 2,198 |
| Control, with no expiry | 37,542 | 0 |

**Test.** `TestNoOrderIsSignedThatExpiresBehindWhatIsSignedAlready` fails without the fix.

**Cost and limit.** In a backlog, some orders expire unsigned that would just have landed. The wait is an estimate, so 6% of the slots are still no-ops. The overload was not run on the other chain models.

**A fault of the first fix.** An independent tester, a model, sent 600 orders that outlived Ethereum's next block by 2 s. 36 were mined, in a block that was 71% full, where the release mines 184.
The wait counted fractions of a block, but a whole budget lands in the next one. Now only whole blocks count, which costs the no-ops in the table.
`TestABurstThatJustOutlivesTheNextBlockIsSignedLikeOneThatDoesNotExpire` fails without that. On real processes 177 were mined in a full block, and 24 more were signed that missed it.
