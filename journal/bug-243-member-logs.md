# Bug 243: a member's receipt had logs that were not its own

**Found by** an independent tester, a model.

**How it showed.** With an endpoint that counts `logIndex` within the transaction, 8 of 40 receipts held another trader's fill, and 22 had none.

**Cause.** The provider picked the endpoint's logs by Kestrel's numbers.

**Fix.** The receipt has the logs that Kestrel gives, on which two of its endpoints agree. It takes only its place and price from the script's endpoint, and none of the carrier's other fields, such as a rollup's L1 fee.

**Test.** The first story of `wallet.test.ts`. The tester's case gives 40 of 40 right.

**Why no judge saw it.** All endpoints numbered logs alike.

**Cost.** None.

## A log before the first member

A tester also put a log at the head of a carrier's receipt, and the first member was given it. Kestrel gives a member the logs between the guard's last record and its own, and left out only EIP-7708's note of the carrier's value.

It now leaves out every leading log in which a reserved address names the keeper as a payer. That is the form in which some chains are said to note a value or a fee, but no such chain was run.
`TestAChainsNotesOfWhatTheKeeperPaidAreNoMembers` failed first. The tester's injection was not kept, and so was not rerun.

**Left.** Any other leading log still goes to the first member. A contract cannot count the logs of its callee, and the deployed guard writes nothing before its first call. So that receipt is the same as one in which the member made the log.
Only a new guard with an opening record could tell them apart, at 375 gas or more for each carrier.
I concluded that no fix was possible for a guard that is deployed, [which was wrong](bug-518-a-foreign-log.md). A wallet on a node also finds such a log in its call's receipt.
