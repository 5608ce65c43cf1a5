# Bug 54: one trader's revisions held up everybody

**Found** by an independent tester, a model.

**How it showed.** A client revised a due order every 20 ms, or kept submitting and cancelling urgent ones. Others waited for seconds under `healthy`.

**Cause.** The ledger takes only the valid prefix of a write. The changing order headed each batch, and was stale before the write came, so the whole batch was thrown away again and again.

**Fix.** Orders that come back from a batch in which another changed get the first nonces of their next batch. A revision is a new ticket, so it has no such claim. One rule covers revisions and cancellations.

**Test.** `TestAnOrderThatKeepsChangingDoesNotSpoilEveryWrite` fails without the fix.

| On real processes, others' wait for a signature | Median | Longest |
|---|---|---|
| Revisions | 139 ms | 158 ms |
| Their control | 66 ms | 70 ms |
| Cancellations | 148 ms | 323 ms |
| Their control | 68 ms | 131 ms |

**Cost.** Others still lose one round trip. Within one batch, such an order may get a nonce before a more urgent one.
