# Bug 999: a wallet's no-op in a recovery is taken for Kestrel's

**Open.** The simulation found it, in one of 3,000 new seeds. It is older than the work on speed: its test fails alike at daa4a8d3.

**How it shows.** During a recovery somebody sends a no-op from one of the keys by hand, at an order's nonce. The try ends as `fenced`, and says that Kestrel itself used the nonce. The manual gives `nonce_taken` for that.
The lane stays halted until an operator resumes it. The order then gets another try, as it would have after the fence's own no-op, and trades once.

**Cause.** `lostNoop` takes every transaction that is not recorded as an outside one for the lost history's, and no-ops are never recorded. Before version 6 Kestrel's own had no mark, so none could be told from a wallet's.

**What a fix needs.** For an order that was signed from version 6 on, a no-op without a mark is a stranger's. The order's inclusion would have to keep whether it had one, which is a new stored field. That was not built.

**Test.** `TestOpenBug999AWalletsNoopInARecoveryIsNotTakenForKestrels` is expected to fail.
