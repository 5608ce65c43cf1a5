# Bug 243: a member's receipt had logs that were not its own

**Found by** an independent tester, a model.

**How it showed.** With an endpoint that counts `logIndex` within the transaction, 8 of 40 receipts held another trader's fill, and 22 had none.

**Cause.** The provider picked the endpoint's logs by Kestrel's numbers.

**Fix.** The receipt has the logs that Kestrel gives, on which two of its endpoints agree. It takes only its place and price from the script's endpoint, and none of the carrier's other fields, such as a rollup's L1 fee.

**Test.** The first story of `wallet.test.ts`. The tester's case gives 40 of 40 right.

**Why no judge saw it.** All endpoints numbered logs alike.

**Cost.** None.
