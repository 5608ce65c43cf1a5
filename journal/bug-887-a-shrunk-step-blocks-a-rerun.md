# Bug 887: a shrunk `nonce_taken` try stopped every rerun at its step

**Found by** an independent tester, a model. Once such a try had shrunk, each rerun threw 4900 there, and no operator could mend that.

**Cause.** `explained` means that the order's lane and chain have no halt. A shrunk order has lost its signer, so no lane was found.

**Fix.** A shrunk order is explained while none of its chain's lanes in its shard is halted. Keeping such orders whole was the other way, but it needs a new version, and would not help those that have shrunk already.

**Cost.** While another lane of that chain is halted, a rerun throws 4900 at such a step.

**Test.** `TestAShrunkOrderWhoseNonceWasTakenIsExplainedWhileNoLaneIsHalted`.
