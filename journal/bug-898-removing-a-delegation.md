# Bug 898: removing a key's delegation fails an order as `nonce_taken`

**Open.** An independent tester, a model, saw it twice, on an active lane.

**How it shows.** `doctor` said to remove a delegation. The operator does, the lane halts, and the order that was signed for that nonce fails.

**Cause.** An EIP-7702 authorization uses a nonce of the key, and Kestrel treats it like any use from outside. The outsider may have made the order's call in another way, so the order gets no further try.

**Why it is not fixed.** A nonce that was used with no transaction could void the try instead. But the transaction that carries an authorization can make any call as that key, the order's own included, and the follower does not see it. I did not find a rule that is safe.
And a key that sends its own removal uses two nonces, of which the first has a real outside transaction. A follower that read every block's authorizations would not mend that.

**The advice is mended.** `doctor` and the manual now say to drain the lane first, which leaves no order at that nonce. `TestRemovingTheDelegationOfADrainedKeyFailsNoOrder` follows those steps.

**Test.** `TestOpenBug898AChangeOfDelegationFailsNoOrder` is expected to fail.
