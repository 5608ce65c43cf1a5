# Bug 105 (open): a call that is sent by hand from another shard's address holds no order

**Found by** an independent tester, a model.

**How it shows.** With two shards, a stop's call is sent from a signer address of the shard that does not own the stop's key. `kestrel recover list` shows it with no match. The stop is not held, cannot adopt the transaction, and trades again.

**Cause.** Only the shard that has an address follows it, and shards share no state. Kestrel itself never sends an order from another shard's address, so a recovery is not affected.

**No fix was tried,** for lack of time. Each shard would have to learn of the others' outside transactions through its own log, and an adoption would have to change two shards.

**Test.** `TestOpenBug105ACallSentFromAnotherShardsAddressHoldsItsOrder`.
