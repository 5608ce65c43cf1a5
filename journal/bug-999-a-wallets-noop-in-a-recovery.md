# Bug 999: a wallet's no-op in a recovery was taken for Kestrel's

**Fixed from version 9.** The simulation found it, in one of 3,000 new seeds. It is older than the work on speed: its test fails alike at daa4a8d3.

**How it showed.** During a recovery somebody sends a no-op from one of the keys by hand, at an order's nonce. The try ended as `fenced`, and said that Kestrel itself had used the nonce. The manual gives `nonce_taken` for that.
Once an operator resumed the lane, the order got another try and traded, though the no-op may have been meant to stop it.

**Cause.** `lostNoop` took every transaction that is not recorded as an outside one for the lost history's, and no-ops are never recorded. Before version 6 Kestrel's own had no mark, so none could be told from a wallet's.

**Fix.** An inclusion keeps whether the transaction that took its nonce had no mark, and such a one is no lost history's. A carrier passes that to its members.
Recording the no-op as an outside transaction would have needed no field, but an operator would then have had to dismiss it.

**Cost.** A byte in each stored inclusion. If the lost history was of version 5, its own no-op fails the order as `nonce_taken`.

**Test.** `TestAWalletsNoopInARecoveryIsNotTakenForKestrels`, plain and guarded, with an election before the try ends.
