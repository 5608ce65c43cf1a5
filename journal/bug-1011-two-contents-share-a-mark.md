# Bug 1011: after a restore, terms that were refused pass for the ones that ran

**Open. Found by** an independent tester, a model, from an old lead. It needs a loss of history, which is beyond the fault model.

**How it shows.** An order ran in the lost time. A second submission had got 409 there: the same key, revision and call, with another `trigger`, `after` or `signer`. After the restore that second one is sent first. It gets 200 and shows as confirmed, and the one that ran gets 409. The key has one effect.

**Cause.** Only the chain remembers the order, and its [mark](marks.md) names the key, the revision and the `oco` set. The call is in the transaction, and the other terms are nowhere.

**Why it is open.** A mark is one entry of an access list, and has no spare bytes. A digest of the terms needs a second storage key in every transaction, at 1,900 gas, and would not help with those already on chain. That was not built. A client that never sends two contents under one revision cannot meet it.

**Test.** `TestOpenBug1011TermsThatALostHistoryRefusedAreRefusedAgain` is expected to fail.
