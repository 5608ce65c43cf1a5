# Bug 302: the provider's wait for a call whose nonce was taken does not end

**Found by** a developer, a model, by reading.

**How it showed.** An order failed as `nonce_taken`, and the provider showed its call as pending. viem waited until its timeout, and ethers by default for ever. The job could never be finished.

**Cause.** Whoever took the nonce may have made the call, so a failed receipt could be untrue. Nothing ended that doubt.

**Fix.** The provider now does what the manual asks of any client: it waits until an operator has explained the halt. Once neither the lane nor its chain is halted, it reads the order again, and shows the failure.
An error in place of the receipt would end an ethers process. Showing the real nonce would not reach a wait that has already read the transaction. Neither was built.

**Test.** "A call whose nonce was taken is neither shown as failed nor sent again until its lane resumes" failed first.
On real processes, viem's and ethers' waits went on during the halt, and ended within 0.3 s of the resume. A second send then made one fill.

**Why no judge saw it.** No story with a wallet had an outside transaction.

**Cost.** Each read of such an order takes up to three more.

## A confined token

Such a token may not read a lane, so its wait still had no end. The executor now makes the same check when the order is read, and shows `explained`. The provider keeps its own check for version 6's executors.
Letting a confined token read its order's lane was not built, since a lane shows other teams' keys.

"A confined token's wait for a call whose nonce was taken ends once the lane has resumed" failed first. It has a real token and halt, and replaces the open bug's test, which scripted both.
A read of such an order now asks each shard for an overview, and waits up to 1 s for one that is down.
