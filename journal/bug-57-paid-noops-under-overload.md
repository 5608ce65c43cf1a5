# Bug 57: under overload, a third of what was mined was no-ops

**Found** earlier as a small matter. An independent tester, a model, showed its size.

**How it showed.** On the model of Base, with 1,000 orders a second that had 6 s to live, 13,793 paid no-ops were mined beside 28,913 calls.

**Cause.** In a lasting overload the first order in line is always about to expire. It was signed if it outlasted the next block, though that block was already full of signed orders.

**Fix.** In a backlog, an order that is not urgent must also outlast the gas that is signed ahead of it, with a margin.

| One run each, on real processes | Calls | No-ops |
|---|---|---|
| Counting what is signed ahead | 37,443 | 2,681 |
| With a margin of 750 ms too, as kept | 37,539 | 1,318 |
| Control, with no expiry | 37,542 | 0 |

**Test.** `TestNoOrderIsSignedThatExpiresBehindWhatIsSignedAlready` fails without the fix.

**Cost and limit.** In a backlog, some orders expire unsigned that would just have landed. The wait is an estimate, so 3% of the slots are still no-ops. The other chain models were not run.
