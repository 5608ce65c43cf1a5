# Bug 326: one bad endpoint of three kept a stolen key a keeper

**Found by** an independent tester, a model.

**How it showed.** The nearest of three endpoints answered reads, and refused or lost sends. `kestrel guard keeper --remove` failed three times in a row, and named no endpoint.

**Cause.** The command signed and sent through the quickest endpoint alone, which was the same each time.

**Fix.** Every endpoint drafts the transaction, and the first nonce that two give is taken. That one transaction goes to all of them, and two like receipts decide. A failure says what each endpoint did.
Sending the quickest endpoint's draft to all would have passed the tester's case. But one that is behind would then give a used nonce in every run.

**Test.** `TestOneBadEndpointNeitherStopsATransactionNorDecidesItsOutcome`. On real processes, both of the tester's cases now remove the key in the first run.

**Why no judge saw it.** Its tests had endpoints that were down or wrong in reads, and none that failed only sends.

**Cost.** Each endpoint gets about ten requests and the polls. Without a second opinion the command waits 2 s, and takes the highest nonce. Gas and fees are still one endpoint's estimate.
