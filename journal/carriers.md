# Filling, checking and signing carriers

**Problem.** [The guard](guard-contract.md) halves the gas of 40 liquidations in one market. A real cascade has 256 markets, and its queue is served by priority and fair share.
A check of each order also took more of the providers' quota than a cascade has. This page is about the way from the queue to a signed carrier. [The ledger's part](carriers-in-the-ledger.md) follows it.

The figures are from case R2: 11,279 stops with three conditions each, or 1,500 on Ethereum. Unless a row says otherwise, each is one run on Base with seed 11, three executors and 16 keys, on four cores of a busy machine.
Runs of one build differ by about 0.4 s. An order takes 305,000 gas alone, and 123,000 in a bare batch. The ideal sender's p99 is 18.8 s.

## Grouping by market, against fairness

| Who shares a carrier | Gas an order | p99 | Calls an order |
|---|---|---|---|
| Orders in their turns, sorted by market only within a batch (2d5da02c) | 202,000 | 14.3 s | 0.41 |
| An order brings others of its market along, and a tag may owe 4 turns | 168,000 | 12.4 s | 0.32 |
| The same, with 16 turns | 168,000 | 12.1 s | 0.31 |

The second design won (b6ddcbe9), with 8 turns. Most carriers then have one market. Kestrel knows no markets, so it takes orders for alike if their contract and their first condition's call are the same.
Orders that each rest on their own position are therefore not grouped.

Two rules keep it fair. An order is brought along only if it fell due at most a block after the one whose turn it is. And it borrows a later turn of its tag, so a flood in one market gets no more than its share.
The price is that a quiet market's orders tend to go late among those that fell due together. Breaking ties by market was considered, and not built: only a tag's first order ever ties, and busy traders have hundreds.

## Size

Receipts give about 196,000 gas for a carrier, and 160,000 more for each member. A block must also have room for a carrier's whole limit, so large ones leave its end to others.

| Members' gas in a carrier | Gas an order | p99 | Calls an order |
|---|---|---|---|
| 8 million | 169,000 | 12.6 s | 0.35 |
| **5 million, or an eighth of a block** | 167,000 | 12.4 s | 0.30 |
| 3.3 million | 171,000 | 12.1 s | 0.39 |

The optimum is flat. We had expected the largest to save gas and calls. It did not, and we did not find out why. Blocks held about 31 million of our gas, where the ideal sender gets 36.
Choosing the size so that a whole number of carriers fit that 36 gained nothing on three seeds: 12.1, 11.0 and 11.6 s against 12.1, 10.8 and 11.9 s. It was dropped.

A carrier that the budget lets begin is filled, and the next block's budget pays. Before that, each bit of budget that came free left at once, in carriers as small as one member.

On Arbitrum, bytes bind first: 95,000 a block, with a third of the gas to spare. Conditions' data now travels as shared tails, which the contract already had (8590fe82). The rate rose from 480 to 578 orders a second, and the p99 fell from 23.3 to 19.3 s.
A member still takes nearly 600 bytes. Saving more needs another contract, with flags for absent tickets and value, and a table of addresses.

## Waiting for company

| A calm day on Base, 23 orders a second, seed 12 | Gas an order | Calls an order | p99 |
|---|---|---|---|
| No wait, two runs | 241,000 and 244,000 | 2.6 and 2.2 | 2,427 and 495 ms |
| **A carrier that is not full leaves a quarter of a block after the last**, two runs | 236,000 and 237,000 | 1.9 and 1.5 | 469 and 462 ms |

The 2,427 ms was not traced. The gain is small, since this load comes in bunches anyway. Counting from the last carrier, and not from the order, means that a lone stop never waits.
On slow chains nothing waits in the last quarter of a block. On Ethereum the wait [saves 17% of the gas](guard-in-use.md#r6-a-stuck-lane-and-a-bracket).

**The lone order** takes 372,000 gas with its three conditions, which is 22% more than plain. It still goes through the guard, since the venue may trust no other sender.

## Members' gas limits

No limit that Kestrel chooses is signed untried, since a call may skip its work when gas is short. A trial for each order would take several calls on each endpoint.

| Option | Why not |
|---|---|
| Give every member `max_gas` | By default that is a whole transaction, so a carrier would hold one. |
| Try one order of each function | Another order of that function may need more. |
| **Simulate the carrier twice: with the limits to sign, and with all the gas for each member** | Chosen. A member's two records are its trial, for one more call a carrier. |

A member's limit costs its carrier only headroom, and only once. So the first to try is a generous million, which usually passes at once. A member also [runs alone](#an-independent-test), since those before it may be skipped.
An order with a `max_fee` gets a close limit instead, at the price of a second check. The second run may ask a node for twice a transaction's gas. One that refuses makes such orders ride in ever smaller carriers, unless they or their allow entry give a limit.

A carrier's limit is what its members used, a thirty-second more, and the largest headroom. That is about 1.5 million over its use, and a lone order must reserve funds for it too. Bidding a tip for that headroom changed nothing on a calm day (982 against 980 ms), and was dropped.

## Verdicts

One set of rules judges both kinds of order. A member's record stands in for its reads. A failure behind a member that succeeded is never confirmed, and its cross-check runs it alone. No other key is tried, since the venue sees the guard.
Endpoints must agree on outcomes, and not on gas. A member that cannot fit alone, or that the lane cannot pay for, is taken out before the simulation. If a whole carrier twice gets no answer, its orders go on in halves.

A signer decodes the calldata, encodes it again, and signs only if that gives the same bytes. Taking a list of members on trust would have let an executor hide one.

## Mistakes

| How it showed | Cause |
|---|---|
| A test on go-ethereum's EVM: a signed member was not reached | An earlier member had passed, filled a slot, and then been left out for its `max_fee`. The limit now allows for all that were left out. |
| The simulation: normal orders passed an urgent one | A batch of one route left the urgent order of the other, and filled the lane. It now takes no lower priority. |
| The simulation: guarded orders waited for ever under a leader whose file lacked the guard | The route came from that one file. It now comes from the prevailing one. |

## What is still missed

[A tighter format and mixed sizes](filling-blocks-with-carriers.md) came after these figures.

With the whole cluster and Base alone, seeds 21 to 23 gave a p99 of 13.1, 12.2 and 11.6 s, where the target is about 10.4 s. Fees were 0.55, 0.53 and 0.39 of the ideal's, and gas 1.36 to 1.37 times a bare batch's.

- **Gas is the cause of most of that.** A member's own 160,000 is already 1.30 times the bare figure, and 0.52 of a plain order. The guard takes about 5,000 of the difference, so the rest is the three conditions. No way of filling carriers can reach the target with those.
- Calls were 0.53, 0.47 and 0.33 an order, against 0.19 to 0.25 with three executors. Each executor polls for heads, and a bump still reads the nonce.
- With two or three chains at once, those four cores were saturated, and leases moved 174 times in one run. Base then took 14 to 28 s, Arbitrum 20 to 26 s, and Ethereum 72 to 84 s against an ideal of 108. Late checks split batches, which costs gas.
  Splitting only after a second late check saved 1.5% of the gas and no time, and was dropped.

## An independent test

An independent tester, a model, tried to make one member harm another or get an untrue answer, on anvil and go-ethereum with a venue of its own.

| Found | Mended by | Afterwards |
|---|---|---|
| **Three orders confirmed with no trade.** The member ahead had done their market's 1.5 million gas of accrual in the check, and was skipped on chain. The venue caught their lack of gas. With a `max_fee`, 400,000 was enough. | A member that gives no limit also runs alone. | All traded. |
| A trader cancelled one member of each carrier. Thirty sound orders had 40 no-ops each in 80 s, and none ran. | An order rides alone after two lost carriers. | All confirmed within 10 s. |
| A shunned member ended companions whose `rearm` was 0 or 1. | An order's last try rides alone. | All confirmed. |
| Forty calls that revert behind one another took 60 s. | An order rides alone while its failure is unconfirmed. | About 12 s |
| A lone order with two conditions of 900,000 gas waited for ever. | Its trial leaves gas for all its conditions, up to half a carrier. | It confirms. |
| A revert string of 300 bytes showed as `0x08c379a0`. | Its start is shown. | |

The first mend of the gas limit allowed each member the gas of the heaviest one ahead, at no cost in calls. A member behind three lighter ones still got too little, and so would one under any guess.
Allowing for all those ahead would double a carrier's limit. The run alone costs one call on each endpoint, which a `gas_limit` in the order or its allow entry saves.

Nine of ten orders confirmed with no trade at a venue that ignores a second call in one transaction. A receipt shows nothing of that, so the manual names it, and postconditions guard against it.

These held: members that burn gas, revert hugely, grow in company or carry value; unreadable and huge conditions; short balances; revisions at 30 a second; each member's logs, revert data and webhook; shares to the wei; confined tokens; keys taken off the keepers' list; and mistyped configuration.
It did not try published contracts, the two clients, the page, or a dishonest executor.

It read what the simulation, the audit and the soak's judge had learnt of carriers. The audit and the soak's judge were no looser for plain orders. The simulation and the audit let a shared carrier's no-op end an order, and counted reverts that another member had caused. Neither does now.

## One lagging endpoint held every guarded order

An independent tester, a model, found that 15 of 16 guarded orders stayed queued while one of two endpoints was a block behind. Plain orders went on, and `status` said healthy.
Such a check is also read at the lagging endpoint's head. Its answers were copied field by field, without a carrier's records, and so looked malformed. They are now copied whole.
The simulation passed with this fault, so it does not yet require guarded orders to go on beside a lagging endpoint.

## The rules in detail, at version 8

[Guarded](../docs/guard.md) orders queue like any others. [Batched](../docs/guard.md#batches) ones leave in carriers of about 5 million gas, or an eighth of a block if that is less. In a backlog they vary from half that to nearly twice, so that they fill blocks.

Orders ride together if they have the same priority, the same contract and the same call in their first condition. If that reads an order's own position, it rides with those that share another precondition's call, or else an argument of its own. If an order's next precondition has that call too, the guard makes it only once.
An order waits up to a quarter of a block for company, unless it is urgent. One with `once` rides alone.

A member without a `gas_limit` gets a million gas, or less with a tight `max_fee`, or what it needs. Behind others, that is its use there and its use alone together. If its `max_fee` cannot cover that, it goes at the head of a carrier. The sender's balance must cover the carrier's limit, which is about 1.5 million more than its members use.
