# Bug 105: a call that was sent by hand from another shard's address held no order

**Found by** an independent tester, a model.

**How it showed.** With two shards, a stop's call was sent from a signer address of the shard that does not own the stop's key. `kestrel recover list` showed it with no match. The stop was not held, could not adopt the transaction, and traded again.

**Cause.** Only the shard that has an address follows it, and shards shared no state.

**Fix,** from version 5. A leader tells its executors of its outside transactions that succeeded, and they tell the other leaders, which put that in their own logs.
Those shards hold their orders as for a transaction of their own. The news is a state and not a change, and names its generation and index, so a repeat or a late one does nothing.
A key adopts such a transaction by its hash. The executor then tells the shard that has the address, and a repeat of the command repeats that.

| Choice | Why |
|---|---|
| A recovering shard's news only adds. | A restored shard has yet to see again what it once told, and that may lift no hold. |
| Other shards' transactions take no part in a recovery's matches, and do not keep it from ending. | Kestrel never sends an order from another shard's address. The order with that call stays held after the end. |
| Every shard following every address all the time was rejected. | It cannot tell another shard's orders from outside transactions without that shard's journal, and would read and log every transaction of the cluster. |

**Tests.** `TestACallSentFromAnotherShardsAddressHoldsItsOrder`, on real processes, failed before the fix. It now waits for the hold, since the news takes a moment, and goes on to adopt the transaction and fire the stop.
`outside_neighbours_test.go` has late news, a dismissal, a repeated adoption and both shards' recoveries. It was written with the fix.

**Cost.** Nothing while there is no outside transaction. An order whose call equals that of another shard's lost order waits until that shard's recovery ends.

## Found in the first fix

Another independent tester, a model, broke it in five ways.

| How it showed | Fix | Test, which failed first |
|---|---|---|
| Of 200 calls in one block, 72 traded twice, since any news had only 128. | Outside a recovery the news has about 2 MiB of them. Past that, the other shards hold every unsigned order of that chain until the operator has resolved enough. | `TestEveryCallOfAnotherShardsAddressHoldsItsOrderHoweverMany` |
| A restore lost such an adoption, and the key traded again. | The shard that has the address keeps the last 1,024 with their keys, and goes on telling of them. A shard that lacks one adopts it again. | `TestAShardThatLosesAnAdoptionIsToldOfItAgain` |
| A stop that was still held at `resume` lost its replayed revision, and expired. That undid the fix of [bug 106](bug-106-replaced-terms.md). | An order that stays held keeps what was replayed of it. | `TestARevisionOutlastsAHoldThatOutlastsTheRecovery` |
| A restore of the shard that has the address gave an adopted transaction to a second key. | The adopting shard keeps its last 1,024 too, and tells of them. | `TestARestoredShardIsToldWhichOfItsTransactionsOthersHaveAdopted` |
| The 15,000 lost orders of a recovering shard pushed an older call out of what the other kept, and its stop traded again. | At first, only what held no order was dropped for room. Now a recovering shard tells of none, as below. | Gone with that rule |

On processes the five cases and their controls passed.

That tester also suspected that keys of two shards could adopt one transaction, since a shard's knowledge of another's is a little old. The executor now asks the shard that has the address just before.
`TestAnotherShardsTransactionIsAdoptedOnlyWhileThatShardListsIt` failed before this.

## One rule for a shard that cannot tell

No news came from a shard that was down or at version 4, and a recovering one told of only 128 transactions. This page had said that the only cure was to stop every shard whenever one is down. That was wrong: the chain has those transactions too.

**Fix.** Each block must be accounted for, as to each other shard's addresses. That shard vouches for it, naming the news that is whole up to there. If it has not for 1.5 s, the follower reads the addresses itself, from the last block that was vouched for.
Each call that it sights holds orders until that shard vouches. The leader hands out nothing while over 3 s of the chain is unaccounted for, by the clock or by the blocks' times, and a new leader waits for all of it.
A recovering shard now tells of nothing and vouches for nothing, so the 128 and the rules that thinned them out are gone. While the addresses' nonces stand still, reading them costs one batch of calls and no block.

| Also | Fix | Test |
|---|---|---|
| Keys of two shards could adopt one transaction at the same instant. | The shard that has the address first reserves it for one key. A refusal frees it. | `TestATransactionIsReservedForOneKeyOfAnotherShard`, `TestAnotherShardsTransactionIsAdoptedOnlyByTheKeyForWhichItIsReserved` |
| A restore lost all but the last 1,024 adoptions between shards. | The news counts them. A recovery that finds more than that missing calls its lanes unwatched, so `resume` is refused. The older ones are not brought back. | `TestARecoveryDoesNotEndPastAdoptionsThatAreForgotten` |

**Tests.** `TestACallSentFromTheAddressOfAShardThatIsDownHoldsItsOrder`, on real processes, failed before the fix. Those above and `outside_covers_test.go` were written with it.
Under 100 orders a second in each of two shards, three calls were sent by hand while one shard was killed, paused, or restored with 600 lost orders, and once across a restart of the other's stores.
All twelve stops were held and then adopted, and the live shard's median time to a signature did not change.

**Cost.** With several shards, up to ten small messages and log entries a second for each chain and other shard. Where blocks are over 3 s apart, orders wait after each block until the others have followed it too.
While a shard is down, an order with the same call as one of its last transactions is held.

## After an outage

An independent tester, a model, broke that fix by stopping the executors. A follower that is catching up reads triggers at the head, and lanes check there, but the rule counted only the blocks up to the cursor.
With several shards, nothing is now handed out unless the follower has been at the head within 3 s. Once it is back there, every block up to it must be accounted for.
My first try left that last part to the blocks' times, and failed where many blocks had one timestamp. The same hole in a lone shard is [bug 119](bug-119-by-hand-ahead-of-the-follower.md).

`TestACallSentByHandDuringAnOutageHoldsItsOrder` failed before this, and the tester's cases pass. **Cost.** With several shards, stops wait for the follower to catch up, as in the last release, and so do other orders.

## Reading too slowly

Another independent tester, a model, showed that the reading itself stopped a sound shard. It fetched one block's transactions after another, and 16 blocks for each observation.
It now fetches a run's transactions together, and 16 runs at once if the first does not explain the nonces. `TestBlocksThatEachHaveACallAreReadInFewRoundTrips` failed first.

| On processes, one run each | Before | After |
|---|---|---|
| A call by hand in each block of 250 ms, with a round trip of 200 ms | 64 of 81 orders unsigned | None, and the slowest took 0.5 s |
| A shard at version 4 that trades, with a round trip of 300 ms | 34 of 34 unsigned | None, and the slowest took 2.3 s |
| One call at the end of an outage of 2,400 blocks, with 50 ms | A stop waited 38 s | 3 s |
| The same with 10,000 blocks | Over 130 s | 10 s, where the last release takes about 1 s and holds nothing |

## Waiting only for nonces that nobody explains

Three faults were left. A lone shard signed a queued order at the end of an outage, before its follower had reported. With several shards, orders waited for any follower that lagged, which the last release does not do.
And behind a quota, reading side by side was four times slower than reading in turn. Independent testers, models, found the last two.

**Fix.** One rule replaces the lone shard's and that for several: orders go out only if the head was accounted for in the last 3 s. A follower does that by reaching it.
If none has for 2 s, the leader asks an executor for a *look*, which is every address's nonce at the head and takes no block. It counts if no nonce is past its journal. A shard's vouch now says how far its journals go.

| Choice | Why |
|---|---|
| A look is no part of an observation. | The nonces used to come with the blocks, and so came as late. |
| The first look after 3 s without any must be explained by blocks, and so must one that is past this shard's journal. | In an outage the journal has transactions that were never sent, and a person takes just their nonces. |
| So must one that is over 3 s of blocks past the last. | My first try went by the clock alone, and failed `TestACallSentByHandDuringAnOutageHoldsItsOrder`, whose 400 blocks come in a moment. |
| A silent shard's journal explains nothing after 3 s. | For the same reason. |

The blocks of a silent shard's calls are now searched for by the nonces, from the newest block back. The runs that are read at once begin at one, grow by two, and are halved when one is incomplete.

| On processes, one run each on a busy machine | Before | After |
|---|---|---|
| Two shards, and whole blocks take 2.5 s: the slowest of 120 orders | 13 s | 0.05 s |
| One call at the end of an outage of 10,000 blocks, with state for 128 | 10 s | 1.7 s |
| The same with 1,200 blocks, all state, and 100 calls a second | 78 s | 3.9 s |
| A call 300 blocks before the end of 1,500, with state for 128 and 100 calls a second | Not run. Reading in turn took 21 s for 1,200 | 23 s |
| The same with 2,700 blocks and no quota | Not run | 5.4 s |

The tester's stops that were sent by hand while the executors or the endpoints were down were held, with the other shard up and down.
So was one whose call took the nonce of an unsent transaction in an outage of 600 blocks, which a lone shard had traded twice. With a round trip of 100 ms, the time to a signature did not change, with both shards up or one down.

**Tests.** `TestAnOrderThatWasSentByHandInAnOutageIsNotSignedAtItsEnd` and `TestOneCallAtTheEndOfALongOutageIsFoundWithoutReadingAllOfIt` were open tests, and so was the lagging follower, which is now a case of `TestOrdersPassAFollowerThatLagsOnlyIfTheNoncesAreExplained`.
`TestBehindAQuotaMostBlocksAreNotReadAgainAndAgain` was written with the fix.

**Cost.** One call for each address every 2 s while a follower lags. After an outage, a lone shard's orders wait until it has read the blocks of the nonces that were used meanwhile, where the last release made only stops wait.
Several shards give up a protection that only the wait gave, which is the second row below.

## An attempt at the last 3 s

The commit "Journal no call that was checked on a block not accounted for" has the ledger refuse a first signature until every shard has accounted for the checked block. The order is then checked again, often on a newer block that is not accounted for either.
These are the times from acceptance to signature on processes, with two shards, 250 ms blocks and 60 orders at ten a second. Each is one run on a busy machine, with no fault.

| Round trip | Without it: median, slowest | With it |
|---|---|---|
| None | 7 ms, 52 ms | 9 ms, 57 ms |
| 100 ms | 0.16 s, 0.3 s | 0.41 s, 1.6 s |
| 200 ms | 0.46 s, 0.8 s | 1.6 s, and two were unsigned after 10 s |

So sound stops starve once a round trip nears a block's time, and a call that is mined one block later still trades twice. I took it out.
Holding the signed write in place of refusing it was not tried. Its check would age meanwhile, against `max_check_age`.

## What is left

| Part | State | Why | Test |
|---|---|---|---|
| An order that falls due before the call is mined, or up to 3 s after, trades again. | No fix is possible for a call that is not mined when the order is checked, since nothing need show it. Closing the 3 s was tried and failed. | Each order had to wait for every shard's word on its block, as above, and the same race was left. | `TestOpenBug105AnOrderThatFallsDueBeforeItsBlockIsAccountedForIsHeld` |
| While the follower lags, a call that takes the nonce of a journal's transaction is noticed only with its block, as in the last release. | Tried and undone | Waiting for the blocks closed it for several shards, and held orders for 13 s with no fault but slow blocks. Reading the receipt of each of our own transactions instead was not tried. | `TestOpenBug105ACallThatTakesAJournalsNonceHoldsOrdersWhileTheFollowerLags` |
| Beside a shard that is down, orders wait while an outage is read, up to a call that is older than the endpoints' state. | No fix is possible on such endpoints | The nonces prove that there is a call, and only its block says which. No standard method finds a transaction by its nonce. | `TestOpenBug105OneCallInTheMiddleOfALongOutageIsFoundWithoutReadingUpToIt` |
| An order with the same call as one of that shard's last transactions waits for its return. | No fix is possible | Only its journal tells its order from a person's call. | `TestACallThatIsSightedHoldsItsOrdersUntilItsShardVouches` shows the wait. |

The last two are waits that the last release lacks. They are kept, since without them such an order trades twice. A shard that is itself at version 4 holds nothing for another's address, like the last release.

## From version 6

A call that is sent by hand lies outside the fault model, so the first two rows stand in the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong). The waits beside a shard that is down need no such call, and stay a known issue. Marks could now tell that shard's orders from a person's calls, which was not tried.

The open tests of those two rows were removed, since each asked for what is not promised. Commit 36cc57e9 has them.

## Open again

Stating a fault in the manual does not fix it. So the expected failure for a call that is sent by hand is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).

## Marks tell a silent shard's orders

All shards have the cluster's secret. So a follower now passes on each call's mark, and the leader drops those that it can open. They are orders of the other shard's own keys, and hold nothing. A mark is bound to its nonce, so a person's copy of one still holds.

`TestASilentShardsOwnOrderHoldsNoneButACopyOfItsMarkDoes` tests the new function. `TestAnOrderIsNotHeldByTheSameCallOfAShardThatIsDown` runs on real processes, and fails without the marks. It costs one check of a mark for each call that is read.

The wait while an outage's blocks are read is still open. Ending it would let an order trade again that a person had sent by hand in that outage.

## The double is a stated limit from version 8

A review, by a model, said that no fix exists for a call that is not yet mined. That holds: a person's call may wait in a pool that no endpoint shows, so Kestrel gets the same answers as if there were none, and must sign. Once both are signed, on different nonces, nothing that Kestrel does can keep the first from being mined. The guard does not help, since a call by hand uses no ticket.

**That argument does not cover the time after the call is mined.** Those 3 s could be closed, and [the attempt](#an-attempt-at-the-last-3-s) starved sound stops at a round trip of 200 ms. A call that takes a journal's nonce could be caught within the 3 s too, by holding every order while blocks are slow, which cost 13 s with no fault.
Neither makes it safe to send a live order's call by hand, since the race before it is mined remains. So both would charge every user for a fault outside the model, and leave the same advice: cancel the order first. They are a choice, and not an impossibility.

The [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong) state the limit. `TestACallByHandStopsOrdersWithinThreeSecondsThoughItsBlockIsUnread` and `TestACallByHandThatTakesAJournalsNonceHoldsItsOrderOnceItsBlockIsRead` replace the two expected failures. The wait beside a shard that is down stays open, with its own.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only for a call that was sent by hand,** which lies outside the fault model.
With no such call, the nonces are those of the silent shard's own transactions, which a signer has signed. If signers kept each key's last hashes, one receipt for each would explain them, with no block read. That is not built.
