# Bug 105: a call that was sent by hand from another shard's address held no order

**Found by** an independent tester, a model.

**How it showed.** With two shards, a stop's call was sent from a signer address of the shard that does not own the stop's key. `kestrel recover list` showed it with no match. The stop was not held, could not adopt the transaction, and traded again.

**Cause.** Only the shard that has an address follows it, and shards shared no state.

**Fix,** from version 5. A leader tells its executors of its outside transactions that succeeded, and they tell the other leaders, which put that in their own logs.
Those shards hold their orders as for a transaction of their own. The news is a state and not a change, and names its generation and index, so a repeat or a late one does nothing.
A key adopts such a transaction by its hash. The executor then tells the shard that has the address, and a repeat of the command repeats that.

| Choice | Why |
|---|---|
| A recovering shard tells of only the newest 128 transactions of each chain, and its news only adds. | A recovery can list 500,000, and a restored shard has yet to see again what it once told. Neither may lift a hold. |
| Other shards' transactions take no part in a recovery's matches, and do not keep it from ending. | Kestrel never sends an order from another shard's address. The order with that call stays held after the end. |
| Every shard following every address was rejected. | It cannot tell another shard's orders from outside transactions without that shard's journal. |

**Tests.** `TestACallSentFromAnotherShardsAddressHoldsItsOrder`, on real processes, failed before the fix. It now waits for the hold, since the news takes a moment, and goes on to adopt the transaction and fire the stop.
`neighbours_test.go` has late news, a dismissal, a repeated adoption and both shards' recoveries. It was written with the fix.

**Cost.** Nothing while there is no outside transaction. An order whose call equals that of another shard's lost order waits until that shard's recovery ends.

## Found in the first fix

Another independent tester, a model, broke it in five ways.

| How it showed | Fix | Test, which failed first |
|---|---|---|
| Of 200 calls in one block, 72 traded twice, since any news had only 128. | Outside a recovery the news has about 2 MiB of them. Past that, the other shards hold every unsigned order of that chain until the operator has resolved enough. | `TestEveryCallOfAnotherShardsAddressHoldsItsOrderHoweverMany` |
| A restore lost such an adoption, and the key traded again. | The shard that has the address keeps the last 1,024 with their keys, and goes on telling of them. A shard that lacks one adopts it again. | `TestAShardThatLosesAnAdoptionIsToldOfItAgain` |
| A stop that was still held at `resume` lost its replayed revision, and expired. That undid the fix of [bug 106](bug-106-replaced-terms.md). | An order that stays held keeps what was replayed of it. | `TestARevisionOutlastsAHoldThatOutlastsTheRecovery` |
| A restore of the shard that has the address gave an adopted transaction to a second key. | The adopting shard keeps its last 1,024 too, and tells of them. | `TestARestoredShardIsToldWhichOfItsTransactionsOthersHaveAdopted` |
| The 15,000 lost orders of a recovering shard pushed an older call out of what the other kept, and its stop traded again. | Only what a recovery alone has told of is dropped for room, and only if it holds no order. | `TestAnotherShardsLostOrdersPushOutNoHold` |

On processes the five cases and their controls passed.

That tester also suspected that keys of two shards could adopt one transaction, since a shard's knowledge of another's is a little old. The executor now asks the shard that has the address just before.
`TestAnotherShardsTransactionIsAdoptedOnlyWhileThatShardListsIt` failed before this. Two operators who name different keys for one hash in the same instant can still both succeed.
A shard that is at version 4, as after the restore of an old backup, neither tells nor hears until it is raised.

## Still open

Nothing holds the order while the shard that has the address is down, since nobody reads that address. The only cure is to stop every shard whenever one is down, which is what shards are there to avoid.
`TestOpenBug105ACallFromTheAddressOfAShardThatIsDownHoldsItsOrder`.
Neither does a call that is not among the newest 128 of a shard that is recovering.
`TestOpenBug105AnOlderCallOfARecoveringShardHoldsItsOrder` shows that, and `TestOpenBug105ARestoreLosesNoneOfManyAdoptionsFromAnotherShard` that the oldest of 1,025 adoptions is queued again after a restore.
A shard at version 4, two adoptions in one instant, and an order that falls due before the news arrives have no test.
