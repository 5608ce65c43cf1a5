# Bug 193: moving a contract changed what its open orders meant

**The problem.** An independent tester, a model, removed `guarded = true` while a stop rested. A plain order makes no update call, so the stop fired and traded on the oracle's old stored price. The manual only warned of it.
Reading the other direction showed its twin. The guard reads a direct condition as a view, and behind the update call, and either can give another value. In the simulation, an order whose precondition was false ran after such a move.

**The rule.** An order's conditions keep the meaning of the route for which it was accepted. The leader writes that route into the order (`Spec.Guarded`), and a revision takes the route of its own time.

| Accepted | Goes | Then |
|---|---|---|
| Guarded | Plain | If it names a source or has postconditions, it waits as `orders_forbidden`. It gets no plain check, which could fail it, and the ledger refuses it a plain nonce. |
| Plain | Guarded | Its check also reads its conditions the plain way. If they are false, that decides. If only the guard finds them false, it waits and says so. |

| Option | Verdict |
|---|---|
| Forbid every plain order whose source has an update call | Those are sound where the venue takes the bytes itself. Not built. |
| Hold only orders whose source has an update call | One file that lacks the call would free them, and an operator may well delete it in the same edit. Not built. |
| Hold plain orders with conditions when they move to the guard | That disarms every stop of a book at its first move. Not built. |
| Let them stay plain | The keys would need their rights at the venue for as long as any stop rests. Not built. |

**What went.** Triggers were read as the leader's file routed their functions, so each reading in the log listed the functions that it was not for. The order now says that itself, and `book_routes.go`, 87 lines, is gone.

**Cost.** One byte an order, and no gas. An order that moved to the guard pays a plain check's calls for its conditions. One whose source has no update call waits needlessly after a move to plain, until it is revised.
An order that is submitted, revised or replayed into a history that lacks it, after a move to plain, is a plain order. So clients must change before their contract does.

`TestAnOrderKeepsItsMeaningWhenItsContractMoves` plays both directions.

## Two small faults of `kestrel guard`

`verify` printed the call that lists a removed key again, and `deploy` listed it in the next guard. Telling a removed key from a new one takes a search of all the guard's logs, which providers refuse.
So `verify` now prints no call and names both cases, and `deploy` leaves out every key that the present guard does not list.

`guard call` to an address without code succeeded and did nothing. The command now refuses that, unless it only pays.

## What an independent tester found

An independent tester, a model, tried this mend and those made beside it, on anvil and the simulator. It found [bug 199](bug-199-a-deleted-update-call.md), and nothing else wrong.

| Tried | Result |
|---|---|
| A move to plain and back under load, with a stop of each kind | Each fired only on its own price. |
| Each executor in turn without the update calls | No stop fired, and all 36 trades had the source's price. |
| Entries that disagree on `batched`, and a burst of three priorities | Every order traded once, and none came behind a lower priority. |
| Preconditions that turn false under load, behind late gateways or by reorgs, 45 of them to the same height | None of 317 orders was signed. |
| Members' logs across six reorgs | All 2,833 answers matched their blocks' receipts. |
| The provider, with retries, reruns, reorgs and a restore | Nothing ran twice. |

It did not try go-ethereum, two shards, or a move during a recovery.
