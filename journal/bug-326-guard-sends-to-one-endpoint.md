# Bug 326: one bad endpoint of three kept a stolen key a keeper

**Found by** an independent tester, a model.

**How it showed.** The nearest of three endpoints answered reads, and refused or lost sends. `kestrel guard keeper --remove` failed three times in a row, and named no endpoint.

**Cause.** The command signed and sent through the quickest endpoint alone, which was the same each time.

**Fix.** Every endpoint drafts the transaction, and the first nonce that two give is taken. That one transaction goes to all of them, and two like receipts decide. A failure says what each endpoint did.
Sending the quickest endpoint's draft to all would have passed the tester's case. But one that is behind would then give a used nonce in every run.

**Test.** `TestOneBadEndpointNeitherStopsATransactionNorDecidesItsOutcome`. On real processes, both of the tester's cases now remove the key in the first run.

**Why no judge saw it.** Its tests had endpoints that were down or wrong in reads, and none that failed only sends.

**Cost.** Each endpoint gets about ten requests and the polls. Without a second opinion the command waits 2 s, and takes the highest nonce.

## Gas and fees

**Found by** another independent tester, a model. The nearest of three endpoints suggested fees of 1 wei, and the removal failed in every run. The first fix compared only nonces, and kept the quickest draft's gas and fees. Its test's chain mined at any price.

**Fix.** Unless two drafts are the same, the gas, the tip and the fee cap are each the median of the drafts. The higher of the first two would be quicker, but would let one endpoint of three spend the owner's funds on a tip.

**Test.** Five more cases of the same test, which failed first: fees and gas, too low and too high, and low fees from one of two. On real processes the tester's case, its variant for gas and its control remove the key.

**Cost.** If drafts differ, the command waits up to 2 s for each further one.

## Only two drafts

The developer of that fix, a model, noted what it left. Of two drafts the higher was taken, so one endpoint's word could spend the owner's funds on a tip, or ask more gas than a block has.

**Fix.** If one of two fee caps is over twice the other, the lower fees go first. The higher replace them, at the same nonce, only if no block has taken them in 30 s, or half of `--timeout`.
Of two gas limits that far apart the higher goes first, since the lower could be mined and revert. A cap on the ratio would have let an endpoint that says 1 wei keep a stolen key a keeper, and was not built.

**Tests.** The same test now judges the tip that was mined. In two new cases that was 1,000 times too high before, and with high gas nothing was mined. They were not run on a cluster.

**Cost.** If the lower fees are the wrong ones, the command takes 30 s more.
