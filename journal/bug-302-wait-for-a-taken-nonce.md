# Bug 302: the provider's wait for a call whose nonce was taken does not end

**Open. Found by** a developer, a model, by reading.

**How it shows.** An order fails as `nonce_taken`, and the provider shows its call as pending. viem waits until its timeout, and ethers by default for ever. With a wallet on a node, both would report a replacement.

**Cause.** Whoever took the nonce may have made the call, so a failed receipt could be untrue. An error in ethers' poll would end the process. The provider also hides the real nonce, so that a no-op is not taken for a replacement.

**What is left to try.** Show the real sender and nonce once the order has failed in this way. A wait that has already read the transaction would not see them.

**Test.** "Open bug 302", in `provider.test.ts`, is expected to fail. It scripts the order's end.
