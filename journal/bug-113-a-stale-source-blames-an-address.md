# Bug 113: a stale source raised `address_lacks_rights`

**Found** by an independent tester, a model.

**How it showed.** A source was stale for some seconds. `status` was still `degraded` 30 s after it had mended, and said that addresses lacked rights on a contract that has none.

**Cause.** An order reverted from one address, and later passed from another. That counted against the first, although the bytes had changed.

**Fix.** A revert with a source's bytes counts against its address only if the order then passes with the same bytes, on the same block.

**Test.** `TestAStaleSourceBlamesNoAddress` fails without the fix. On real processes `status` is `healthy`, as in the control.

**Cost.** An address that does lack rights on a function with `append` is named, and avoided, only after such a pair. Each order still finds an address that can send it.
