# Bug 176: an order that is always skipped never rests where finality is quick

**Open.** An independent tester, a model, gave a guarded stop a trigger that was true in each check and false in the next block. On anvil, with 1 s blocks and two confirmations, it paid for 45 carriers in 90 s, and went on. `status` warned of nothing.

**Cause.** A skip counts against no limit. The rest that slows such an order, in the ledger's `goOn`, counts only the skips that are not final. With quick finality there are never three of those.

**Proposed mend, not built.** Count the skips of the last minute too. That slows the fees, and does not end them. Only the order's expiry or its cancellation does.
