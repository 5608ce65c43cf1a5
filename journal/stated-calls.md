# A condition is one stated call

This closes bugs 40, 136, 137, 145 and 149, and the wrong answers of bugs 29 and 34.

**The problem.** Version 5 promised that a condition gives what a plain `eth_call` would, and also that it sees the base fee. On go-ethereum no one call does both.
So each condition was asked twice, and up to five times, by three kinds of proof that depended on what each endpoint served. [Bug 29](bug-29-base-fee-of-conditions.md) took four fixes, and testers broke each.
Gas limits had the same shape: estimates stood in for simulations, with probes to tell which estimators could. A design review counted 8 of an order's 12.2 calls going to conditions.

## The direct kind

A condition is one call from address zero, priced at its block's base fee and funded by a state override. Nothing stands in for it.

| Option | Verdict |
|---|---|
| A plain call with no price | It needs no overrides, but go-ethereum shows it a base fee of zero, which is bug 29. |
| A priced call from a keyless address | Built in version 5, and undone: some oracles serve only address zero. |
| A mode for each condition, plain or priced from a funded account | Not built. Every client would have to know its view's insides, and the account's funds bound the gas. |
| **Priced, from address zero, funded by an override** | Kept |

An endpoint may drop overrides in silence. go-ethereum would then refuse the call for want of funds, but reth runs it with the gas that the real balance pays for, and a gateway that drops the price too shows a base fee of zero.
So every request with conditions carries a canary whose code and funds both come from overrides. It takes the place of the SHA-256 canary for the endpoint that leads, and is one more call for the one that seconds.
I thought of leaving it out there, since a second vote only counts if it equals a tested one. But an honest endpoint without overrides would then be called wrong, and not named for what it lacks.

A gateway may also cut the connection at each override, which held orders without conditions too. A request that is cut twice is now asked without its conditions, and then without any override.

**Cost.** A view that demands a gas price of zero now reverts, where it had no value. A view of address zero's balance sees the override. An endpoint without overrides is of no use for conditions, where a payer stood in.

**"Internal error".** The relay and the wrapper that told such a revert from a node's trouble are gone too. They ran a third and a fourth kind of call, for Hardhat 3.1 and one error of Besu.
Such an order now waits, which is safe, and `doctor` fails the endpoint.

## Gas limits

A limit is the order's, its allow entry's, one that passed the two runs, or `max_gas`. The wrong answer of bug 34 came from an access list that was paid for out of the run with all the gas.
That was done for estimates, and for nodes that refuse a run over the cap. The estimates are gone, and a capped run now carries no list. A call that stays at its data's floor there gets `max_gas`.
Dropping the list everywhere would be simpler still, and I kept it: every call with a signed price of some kilobytes would get `max_gas`.

An estimate of exactly 21,000 used to mean that no code runs. Under Glamsterdam a call starts at 15,000, so that now also needs empty data, and the chain's own price.

### The rest of bug 143

A tester found two more ways to be confirmed with no trade.

**A bump kept a limit that had gone bad.** Its check only asked whether the call reverts. Now every recheck of a limit that Kestrel chose repeats the two runs, which costs two calls on each of two endpoints.
If they differ, the old attempt is not sent again, and a bump has all the gas. If they are not answered, a bump waits and then gets all the gas, as a new order does. A resend first went on without them, which was part of [bug 172](bug-172-outgrown-and-unaffordable.md).
Behind a quota of 300 calls a second, the dearer rechecks cut the simulation's cascade from 51 orders a second to 48, over 16 seeds. Taking a third as many at once gives 49.
Climbing to a smaller limit would save reserved funds, and cost a round trip for each step while the old attempt can still be mined. Nothing helps a call that a block takes before any recheck, and the guarantees say so.

**anvil showed the runs a base fee of zero.** It obeys the override only with `validation`, whichever way the price is written. Its reply still shows the fee in the header.
I first turned `validation` on for every node, and a test caught a new wrong answer: go-ethereum under Amsterdam then pays for the access list out of the capped gas, and a call that needs nearly all of it got 304,842.
So the block before each run, which was empty, now holds a call that returns the base fee. A run beside a zero has no value, and only that endpoint is asked with `validation` from then on. It costs no further RPC call.

## An address without code (bug 149)

A call with data to such an address passes every simulation. A lane now reads `eth_getCode` beside its check, and believes code for a minute. The order waits and does not fail, since the contract may be about to be deployed.
Reading it in every check would cost up to 24 KB on each endpoint for each batch, and would still not cover a deployment that a reorg undoes after signing.
Exempting calls with value, for memos, would lose that value at a mistyped contract. So the exemption is declared, as `no_code`.

## reth's errors (bug 145)

reth begins a short balance and its own database faults with "EVM error", as it does a halt. Excluding code -32603 as a whole, as first proposed, would have been wrong: anvil gives every halt that code. Only reth writes a colon.

## The view kind, and resting triggers

A condition with `view_gas`, or any on a chain with it, is a `STATICCALL` from [the lens](guard-contract.md). Views are packed into lens calls at the last moment, for each endpoint, and unpacked into one answer each.
So agreement, the second endpoint's earlier block and the canaries work on views as on any call, with no change.

| Option | Verdict |
|---|---|
| Treat a lens call as one query, and compare its bytes | Not built. Nodes with different caps on gas stop at different views, so honest answers would differ. |
| State the call's gas, to make them stop alike | Not built. Nodes cut it to their cap in silence. |
| **Compare view by view, and ask again for those that were not reached** | Kept. The further calls go in one request, each with as many views as fitted. |

A view that fails with little gas left has no value, and does not count as a revert: storage stays warm in the lens, so the same view can fit in other company.

Resting triggers of the direct kind go through the lens with 1,000,000 gas. The lens is another sender and forbids writes, so it can be wrong about them, and a stop would then not fire.
As first built, one that reverts there, or uses half of the gas, is read directly from the next pass on. A rotation reads triggers both ways in the background, the first of each function at once.
A difference that shows no such sign puts the whole function on direct reads, until each trigger has had a turn that agrees.
I first meant to make the direct read in the same pass. That would add a round trip to the block for all triggers, where the next pass follows at once anyway.

A trigger's agreed answer is kept for its block, and reported again without a call (bug 159). One with `append` is still read every second, since its bytes change, and so is one that was read at an earlier block for a lagging endpoint.

## What it saves

Counted at a proxy before one anvil endpoint, with 0.5 s blocks. Each further endpoint gets about as many calls again. The orders were 500 at once, each with `gas_limit` and two preconditions of its own. These are counts from single runs.

| `eth_call`s | Version 5 | Direct | View |
|---|---|---|---|
| For each order, of which one is its simulation | 5.05 | 3.03 | 1.02 |
| Each second, for 1,000 resting triggers | 2,024 | 14.4, of which 8 are the rotation's | Not run |

With two endpoints and the send, such an order thus takes about 11 calls, 7 or 3. Reading the contract's code took two calls in all.
The proofs, payers, wrappers and estimated runs were about 750 lines of the product. The direct call is about 70, and the lens's packing and the rotation about 370.

## What an independent tester, a model, found

It ran whole clusters on go-ethereum, anvil and the simulator, with contracts of its own. It found no loss and no double. Each find below is mended, with a test that failed before. The figures are from single runs.

| Find | How it showed | Mend |
|---|---|---|
| The two runs named no price | A call that skips its work under 900,000 gas, unless gas is free, got 100,000 and was confirmed with no trade. Version 5 did the same. | The runs name the market's price and the base fee, and an override funds the sender. The call gets 1,540,000. |
| A view ran out of gas behind a proxy | The proxy reverts with the 64th that it kept, so the order failed for good. | A failure with under a quarter of the gas left has no value. |
| A stale oracle blinded every stop | 5,000 triggers reverted and went to direct calls. At 300 calls a second, a stop on another function had not fired after 60 s. | A revert is compared first, and stays in the lens if it is the trigger's own. That stop fires in 0.3 s, and the others 0.1 s after the oracle's return. |
| So could many honest direct triggers | Read from the code: their calls shared the lens's budget and its quarantine. | Past 32 they are a sweep, with quarantines of their own. Beside 3,000, a stop in the lens fires within 1.2 s. |
| New triggers always went first in the rotation | With 12 new ones a second, a stop that the lens misread had not fired after 200 s. | The one that fell due first goes first: 94 s. |
| One slow trigger left its whole turn unanswered, each time | A misread stop had not fired after 100 s. | A second turn is taken alone: 8 s. |
| A stop that the lens fired wrongly did so at every block | Its trigger leaves the set while it is checked, and came back as new. | A function that differs is remembered, and a value that took half of the gas is not reported. |
| A function that had differed went back to the lens | Read from the code: its other flags agree for as long as they are false. | It stays out, until another executor follows the chain. That costs what version 5 did, for that function. |

The first mend for the stale oracle (3e5b09a1) kept the direct reads, and asked the lens again every 4 s. That cut the calls after the oracle's return from 2,018 a second to 33, and did nothing while it was stale.
Priced runs were not tried on Nitro, whose charge for data may make the two differ, and so raise a limit.

**What held.** Both kinds saw the stated fee, price, sender and gas, also with results of 2 MB, and direct triggers fired on a chain from before Cancun. Ten ways of refusing, ignoring or delaying overrides gave no wrong value, and with three endpoints no wait.
reth's texts, played by a gateway, failed no sound order. Old, early, frozen and badly signed prices failed none, with an update call or without. Version 5's client and examples work unchanged, and its resting stops fired at each step of an upgrade. Eighteen earlier cases passed with no expectation changed.

**What remains.** A price that lapses between the check and the block still reverts on chain. The update call names no gas price. Of 3,000 triggers that need direct calls, at 300 calls a second, two of three had not fired after 60 s, as in version 5.
Real reth, Nethermind and Nitro nodes, and two shards, were not tried.

**Judges.** The changes to the simulation, the audit, chaos, the soak and the simulator's lie are as strict as before. The provider with few methods no longer refuses overrides, as the rule allows, and a test of its own covers that.
The tester's mends changed one expectation: a function that differs with no sign no longer returns to the lens. The simulator's `eth_simulateV1` now takes the overrides that its `eth_call` does, as go-ethereum's does.
