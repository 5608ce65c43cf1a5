# Bug 8: adoption ignored `signer`

**Found by** an independent tester, a model.

**How it showed.** Two lost orders had one call and different signers. One succeeded and one reverted. Adopted by key, each got the other's transaction, and so the other's end.

**Cause.** Matching compared only the chain and the call.

**Fix.** A key that names an address matches only that address's transactions, and picks before the keys that name none. Matching is a read, so that works at once.
From version 5 the ledger also refuses such an adoption by hash, unless it has `--other-call`. That is for a person who sent the call from another address, which is also why a hold ignores `signer`.

The same wrong end needed no `signer`: two equal keys, adopted without hashes, were paired with a success and a revert by the alphabet.
A key now needs its hash if the transactions that could be its own ended differently.

**Tests.** The four about signers and hashes in `outside_adopt_test.go`, which failed before the fix.

**Cost.** An operator needs hashes in that last case.

On processes, the tester's case and its control passed.
