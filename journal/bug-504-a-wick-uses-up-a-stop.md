# Bug 504: one revert on chain ended a default stop

**Found by** an independent tester, a model, on real processes.

**How it showed.** A price crossed a stop's trigger, and turned before the call was mined. The call reverted, and the stop failed as `reverted`. The price then stayed past the trigger for 10 s, and nothing traded.
The manual says that a price which crosses only for a moment does not use a stop up. Under the guard a bounce is only a skip, but a gap past the trader's limit price did the same.

**Cause.** `retry_reverts` defaulted to 0 for every order. So the same wick was harmless just before the check, and fatal just after it.

**Fix,** from version 8. A stop that leaves `retry_reverts` out gets 3. `once`, or an explicit 0, keeps the old end. Other orders are as before.

## Whose default it is

A saved order has to keep its terms. Its client may send it again under a new key when it fails, and may repeat it at any time, with the same bytes that now mean something else.

The executor marks a stop that left the field out, with `Spec.RetriesByDefault`. The ledger clears the mark for a key from before version 8, before it compares or saves anything. So a repeat is equal, and a revision keeps 0 unless it names a number.
Such a stop shows `retry_reverts: 0`, so that a client which reads it and sends it back changes nothing.

| Option | Verdict |
|---|---|
| Mark an explicit 0, as `NoRearm` does | An old executor drops that mark, and so would turn a 0 into 3. Every reader of a saved spec would also need its version. With the mark on the default, whatever drops it gives version 7's meaning. |
| Have the executor write 3 | It would need the cluster's version, and would conflict with each repeat of a saved stop. |
| Let a revision take the new default | A trailing stop would change its terms at its first new high after the upgrade. |

Those were reasoned, and not built.

**After a restore,** a replayed key is new to the ledger, and nothing says at which version it was accepted. If the kept state was at version 8, it has every older order, so the key is new. If it was older, the key may be either.
It then gets the old terms, even if the operator raises the version during the recovery, since those make no trade that the client did not ask for. So does a key with a lost call that such a recovery found, however late it is replayed.
A key that is first replayed after that recovery and after the raise, and that never ran, cannot be told from a new order.

## The Go client

`Request.RetryReverts` was a `uint8` whose zero is left out. It is now a `client.Retries`, like `Rearm`, and `client.NoRetries` is the explicit 0. A constant still compiles, and a `uint8` variable needs a conversion.
I tried to keep the type. A sentinel in a plain `uint8` makes `json.Unmarshal` of `"retry_reverts": 0` into a `Request` lose the 0 silently. Methods on `Request` would be promoted into every struct that embeds it. A compiler's error is better than either.

## Tests

- `TestAStopThatRevertsOnChainRestsAgainThreeTimes`, plain and guarded. Most of the simulation's random stops now have the default.
- `TestAStopFromVersion7KeepsItsTerms` and `TestAReplayedStopHasTheTermsOfTheStateThatWasKept`, in the ledger.
- The audit has a planted stop that one revert uses up, and one whose 0 is dropped. It believes a shown 0 only of a key that was sent before the upgrade.

**Why no judge saw it.** They held an order to its `retry_reverts`, and not to the manual's sentence about stops.

## Cost

- A stop whose call passes its simulation and always reverts on chain now pays for four reverts, within its `max_fee`.
- A plain stop rests again only once its revert is final, which takes 13 to 20 minutes on Ethereum and its rollups. A guarded one rests at once.
- A spec grew from 320 to 328 bytes, which the heap rounds up to 352. `TestClaimsAreCountedByTheirMemory` holds version 5's fixed count against the heap, and now leaves that growth out. Its bounds are the same.
