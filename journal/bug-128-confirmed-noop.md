# Bug 128: a no-op without an order could end as `confirmed`

**Found by** the simulation, in two seeds of some thousands.

**How it showed.** A reorg undid an outside transfer of nothing to address zero, and a no-op was signed for its nonce. The transfer was mined again, and the no-op's `fence-…` key confirmed.

**Cause.** Such a key has the empty call, which that transfer has too. So it passed for the order's own call, signed again by a wallet.

**Fix,** from version 5. Any outside transaction takes such a key's nonce. The simulation's checker had the same mistake beside its rule that no such key confirms, so that no end could pass both. It now demands `nonce_taken`.

**Test.** `TestANoopWithoutAnOrderNeverConfirms` failed first, and both seeds pass. It was not run on processes.
