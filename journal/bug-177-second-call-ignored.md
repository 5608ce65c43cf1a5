# Bug 177: a venue that ignores a transaction's second call

**Found by** an independent tester, a model. It is fixed.

**How it showed.** A carrier's members share one transaction, and so a venue's transient storage. At a venue that trades once in a transaction and returns from later calls without a revert, nine of ten guarded orders were `confirmed` with no trade.
As plain orders all would trade. In the simulation, 40 confirmed orders made 22 trades.

## The rule

**Guarded orders share a carrier only if their allow entry says `batched = true`.** The operator can read the venue's code, and a sender cannot infer it.
The scheduler decides, by the routes that most nodes' files give, so one wrong file batches nothing. `kestrel doctor` names an entry without it.

An entry without it pays for a carrier an order. One with it costs nothing in gas, calls or waits. A false declaration is not noticed.

## The first rule, which lost

It was built in a59264f8 and 95c3b207, and [an independent test](#an-independent-test) beat it. It was removed in 510f005b, which took out 431 lines of Go and added 116, apart from tests.

**A member is signed behind others only once that is shown to be harmless.** A *rehearsal* shows it. Each endpoint runs the members twice with `eth_simulateV1`: as one carrier, and as one transaction each in one block.
A member must log something, and the same both times. Otherwise it rides alone, as it does where too few endpoints serve the method. One with `skip_simulate` may revert, since that is no false success.

A rehearsal vouches for later calls of that function that use the same gas in their check, to within 72 at most. A call that is ignored takes another path, so it shows a new figure and is rehearsed.
That holds whether the venue ignores by transaction, market or trader, behind a lock, or after another function. Once company has changed a call of a contract, the lane rehearses every carrier for it.

### Its options

Only the last three were considered sound enough to cost, and the last two were built.

| Option | Why not |
|---|---|
| Compare return data | Most trades return nothing, and the guard would have to change. |
| A call that succeeds under `STATICCALL` has done nothing | A re-entrancy lock writes before the call is ignored. A sound call also burns all the probe's gas. |
| A floor on gas, against a warm run alone | Only a first call warms a venue, and the second is then the ignored one. Against a cold run, sound members use under half, and an ignored one may verify signatures first. |
| Show once that a function is harmless | A venue that ignores by trader passes until two orders of one trader meet. |
| Compare with a run alone on the same state | Members rightly move indexes and prices for each other, so their logs would always differ. |
| Rehearse every carrier | Four calls for about 25 members would add 0.16 an order, and treble the endpoints' work. |
| Rehearse a whole carrier if any gas figure is new | Only 51 of 577 carriers were rehearsed. But all 16 lanes began at once, their checks came late, and the batches were split. |
| **First rehearse one member of each new figure, behind its neighbour** | Chosen. The whole carrier follows only if doubt remains. |

These are runs of R2 on Base with seeds 21, 22 and 23, three executors and 16 keys, on a few cores of a busy machine.

| | p99, s | Calls an order | Gas an order | First send, ms |
|---|---|---|---|---|
| Before | 12.1, 11.3, 12.1 | 0.277, 0.246, 0.313 | 167,700, 167,100, 167,800 | 488, 551, 464 |
| Whole carriers | 13.6, 12.6 | 0.391, 0.375 | 170,200, 169,400 | 1,441, 1,265 |
| **A sample first** | 12.3, 11.3, 12.3 | 0.264, 0.271, 0.331 | 167,300, 167,200, 168,100 | 726, 583, 709 |

We had guessed that the number of rehearsals would be the cost, and meant to share them between lanes. The cost was their size, in a cascade's first second.

### What it cost

- A lane's first shared carrier waits one more round trip, or two. A lone order waits for nothing.
- R2's venue has about five gas figures. One whose gas differs in every call has every carrier rehearsed. No published venue was measured.
- A call that logs nothing, or logs its gas, always rides alone. So does every order where too few endpoints serve `eth_simulateV1`.

### What it left

- A venue may begin to ignore calls only between the check and the block. No sender sees that, and only a postcondition guards against it.
- An ignored call passes unrehearsed if its member uses the gas of one that was shown to be harmless, before that lane has seen the contract ignore any. A member's gas includes its conditions'. Rehearsing every carrier would close that, at the price above.

## An independent test

An independent tester, a model, wrote venues for anvil, and ran the rehearsals with default settings and two endpoints.

| Venue | `confirmed` with no trade |
|---|---|
| It caps a transaction's volume, and logs a refusal. Orders too large for any transaction came first. They logged the same alone, and so vouched for the refusal's gas. | 22 of 24 |
| It caps a transaction's notional. The price rose between the check and the block. | 22 of 24 |
| It logs the same whether it trades or not. | 23 of 24 |

So the equal gas needs no coincidence, and the second case was no limit: a sender that sends each order alone gets every trade.

Sound venues lost their batches too. One that logs its keeper's gas refund took 40 carriers for 40 orders. So did every order while one endpoint of two was 1.5 s slow on `eth_simulateV1`, or refused it, or left out its logs.
Venues that log the time, or whose gas differs in each call, kept theirs.

These other mends were thought through, and not built:

| Option | Why not |
|---|---|
| Rehearse every carrier | It mends only the first case. |
| The guard undoes a member that uses less gas than in its check | A sound member often does, once another has filled a slot or accrued interest. A caught revert can use as much. |
| Batch only if no code that the calls touch has `TSTORE` | A transient re-entrancy lock has it, and is harmless. A price move can also lead a call into other code. |
| Keep the rehearsal under the declaration | It would still cost about 200 ms in a cascade's first second, and those venues' batches. |

## An independent test of the declaration

Another independent tester, a model, tried `batched = true` on anvil and go-ethereum. It mixed entries, priorities, sources and further tries, and took the line out while stops rested.

**An entry for any data overruled one that said `batched = false` for a function,** since one `true` was enough. So 29 of 30 orders were `confirmed` with no trade, while `kestrel doctor` said that each had its own carrier.
Since 5224af12 the entries that name a function decide, and all of them must agree. All 30 then traded. Asking every entry that covers the function would be as safe, but a wide entry would then forbid batching one sound function.

Nothing was batched while only the leader's file or the stores' had the line, through three elections. Orders were batched when only the signers' lacked it. That follows the rule, and the manual now says so.
The simulation's changed test of company was read, and is stricter than the one before.
