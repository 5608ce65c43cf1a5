# Bug 385: a price between the two ceilings costs every signed call its try

**Open.** An independent tester of [the wall clock](wall-clock.md), a model, saw 104 no-ops for 100 orders. The guarantees were then reworded to allow it. Version 6 had promised about two tries a lane.

**How it shows.** For over 40 s, blocks want more than `fee_ceiling` and less than `noop_fee_ceiling`. Every call that was signed before gets a no-op at that price, and orders with `once` fail. Nine of 150 seeds of `TestGuardedMarkets` fail so.

**Cause.** Two promises conflict. Each signed nonce must be used within 60 s while a no-op can pay, and no call may pay that much. So ten signed calls need ten no-ops. Version 6 paid for two, and left the gap open.

**Left to try.** No rule keeps both. Stopping the count above `fee_ceiling` would save the tries, and weaken the 60 s. The other way is to sign fewer calls ahead, which costs throughput.

**Test.** `TestOpenBug385APriceBetweenTheCeilingsCostsALaneAtMostTwoTries` is expected to fail.
