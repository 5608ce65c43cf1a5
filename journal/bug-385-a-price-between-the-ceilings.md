# Bug 385: a price between the two ceilings costs every signed call its try

**Open.** An independent tester of [the wall clock](wall-clock.md), a model, saw 104 no-ops for 100 orders. The guarantees were then reworded to allow it. Version 6 had promised about two tries a lane.

**How it shows.** For over 40 s, blocks want more than `fee_ceiling` and less than `noop_fee_ceiling`. Every call that was signed before gets a no-op at that price, and orders with `once` fail. Nine of 150 seeds of `TestGuardedMarkets` fail so.

**Cause.** Two promises conflict. Each signed nonce must be used within 60 s while a no-op can pay, and no call may pay that much. So ten signed calls need ten no-ops. Version 6 paid for two, and left the gap open.

**Left to try.** No rule keeps both. Stopping the count above `fee_ceiling` would save the tries, and weaken the 60 s. The other way is to sign fewer calls ahead, which costs throughput.

**Test.** `TestOpenBug385APriceBetweenTheCeilingsCostsALaneAtMostTwoTries` is expected to fail.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds.**

1. Miners can raise their price just after a lane has signed ten calls, and nothing shows that beforehand.
2. No call may pay over `fee_ceiling`, so none of the ten is mined.
3. The 60 s go on counting, since a no-op can pay. So all ten nonces go to no-ops, and each ends a try.

Only a lane with at most two open nonces escapes that, and it cannot carry the rate that Kestrel is for. Nor can an order with `once` be spared, since a second nonce is what it forbids.

The reader also kept orders coming to one lane for four minutes of such a price, in the simulation. Under a base fee, only the 3 calls that were signed before it showed lost a try. Under a hidden tip, 9 tries were lost, since real calls keep testing whether the price has fallen.
A no-op could make those tests. And Ethereum's base fee rises by at most an eighth a block, so signing could stop well under the ceiling. Both would make the bug smaller, and neither would close it.
