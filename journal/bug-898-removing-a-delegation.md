# Bug 898: removing a key's delegation fails an order as `nonce_taken`

**Open.** An independent tester, a model, saw it twice, on an active lane.

**How it shows.** `doctor` says to remove a delegation. The operator does, the lane halts, and the order that was signed for that nonce fails.

**Cause.** An EIP-7702 authorization uses a nonce of the key, and Kestrel treats it like any use from outside. The outsider may have made the order's call in another way, so the order gets no further try.

**Why it is not fixed.** A nonce that was used with no transaction could void the try instead. But the transaction that carries an authorization can make any call as that key, the order's own included, and the follower does not see it. I did not find a rule that is safe.
Draining the lane first leaves no order at that nonce.

**Test.** `TestOpenBug898AChangeOfDelegationFailsNoOrder` is expected to fail.
