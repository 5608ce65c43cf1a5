# Bug 302: the provider's wait for a call whose nonce was taken does not end

**Narrowed, and still open. Found by** a developer, a model, by reading.

**How it showed.** An order failed as `nonce_taken`, and the provider showed its call as pending. viem waited until its timeout, and ethers by default for ever. The job could never be finished.

**Cause.** Whoever took the nonce may have made the call, so a failed receipt could be untrue. Nothing ended that doubt.

**Fix.** The provider now does what the manual asks of any client: it waits until an operator has explained the halt. Once neither the lane nor its chain is halted, it reads the order again, and shows the failure.
An error in place of the receipt would end an ethers process. Showing the real nonce would not reach a wait that has already read the transaction. Neither was built.

**Test.** "A call whose nonce was taken is neither shown as failed nor sent again until its lane resumes" failed first.
On real processes, viem's and ethers' waits went on during the halt, and ended within 0.3 s of the resume. A second send then made one fill.

**Why no judge saw it.** No story with a wallet had an outside transaction.

**Cost.** Each read of such an order takes up to three more.

**What is left.** A confined token may not read a lane, so its wait still has no end. "Open bug 302", in `provider.test.ts`, is expected to fail. The order itself would have to say that its halt is over.
