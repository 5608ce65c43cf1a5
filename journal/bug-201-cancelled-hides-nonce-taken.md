# Bug 201: "cancelled" hid a taken nonce

**Found by** the audit of the chaos scenario `mixed`, guarded, in a run of CI on a loaded machine. Two of 6,900 orders broke `untrue_reason`.

**How it showed.** A member had been cancelled, or had expired, and its carrier was waiting for a no-op. An outside transaction then took that nonce. The order failed as `cancelled` or `expired`, where a plain one fails as `nonce_taken`.
That matters, because only `nonce_taken` tells a client that the outsider may have made the call, so that a new key is not safe yet.

**Cause.** An order's own reason to stop came before its try's, except for a revert.

**Fix.** What a block did with a try comes first, whether that is a revert or a taken nonce. One function now names those two, for both places that asked.
The other way was to let the audit accept either reason, since both are true. That would have hidden the warning. The simulation does accept either, which is why it missed this.

## An independent test

An independent tester, a model, took the nonces of cancelled and expired orders on real processes. They failed as `nonce_taken` on both routes. When a reorg undid the outsider, a cancelled one failed as `cancelled`.
