# Bytes that are fetched for a call

## Problem

A venue behind a pull oracle wants a signed price, a few seconds old at most, in the calldata. A resting stop cannot hold one. But two invariants rest on an order's call
being known when it is accepted: a slot carries one call, and a recovery finds a lost order by its call. And a source is one more part that can fail, hang or lie.

## Where the bytes live

The ledger stores no call with an attempt. It rebuilds the transaction from the order, and compares hashes. So the bytes go into the order, in the write that journals the first
attempt, and a replacement that was signed with any others fails that comparison. Fetching a new price for a fee bump would put two calls at one nonce. A price that has grown
too old therefore ends in a no-op, and `rearm` is the way to a new one.

The policy reads only the address, the value and the selector. `data` must hold the selector, so the API's verdict on `data` is its verdict on the final calldata. The signer judges what it signs, as ever.

## Who waits for a source

| Option | Verdict |
|---|---|
| A cache in each executor. The lane gives the order back while the fetch runs, and is never held. | Not built. The order comes back on another executor, whose cache is cold. On a full chain it also gives up its share of the block, and its price is old by the next. |
| Batches of one kind, made by the scheduler | Not built. Orders of both kinds in turn would make batches of one. |
| The fetch is part of the check. A batch's other orders are checked first, and a source's silence is remembered. | Built first, and last in 4bbda83. A slow source held every lane. |
| Some lanes are kept from such batches | Not built. On a full chain it would cap those orders' share, and one lane has none to spare. |
| **Such orders go to the lane as a second batch, which it puts aside until the bytes have come** | Chosen. They keep their gas and their room, and the batch's stamp still bounds the price's age. |

The time from acceptance to signature, for orders *without* `append`, as median and 99th percentile in ms. The load was 500 orders a second for 6 s, a tenth of them with `append`, on
four lanes and three executors. One run each, at a load of 10 to 17 on 32 cores. With no `append` at all it was 4.4 and 8.

| The source answers | One check for the whole batch | Other orders first | And silence is remembered | **Put aside** |
|---|---|---|---|---|
| At once | 4.5, 8 | 4.4, 8 | 4.3, 8 | 4.8, 9 |
| In 50 ms | 4.9, 59 | 4.9, 13 | 4.3, 9 | 5.1, 15 |
| In 200 ms | 235, 346 | 34, 146 | 34, 147 | 4.8, 12 |
| Never | 4.7, 288 (with silence remembered) | 40, 97 | 4.6, 56 | 4.9, 14 |

- The last two columns were timed in turn, at loads of 14 and 25.
- At 200 ms the orders with `append` gained too: from 245 and 501 to 207 and 218. With a prompt source they take 8 to 9 ms.
- On a full chain, a lane that has put an urgent order aside takes nothing else, since a slower order at an earlier nonce would cost it blocks.
- Silence was at first remembered until a fetch was answered. After an outage, an order could then be turned away by each executor in turn. It now lapses after 3 s.
- Waiting orders were at first tried once a second each, and counted against no bound. A long outage would have filled the lanes with their tries. Now about 2,000 are tried a second, and one success wakes the rest.

Triggers are read with bytes that are fetched in the background. Fetching for each block would have put the source's delay on the following of the chain, and so on every order.

## A source that freezes

An adapter that has lost its subscription goes on answering 200 with its last price. The call then reverts on every block, endpoint and address, which is all that the
[rule for failed checks](own-failures.md) asked for.

| Option | Verdict |
|---|---|
| Count it as any revert | A frozen source fails every due order. |
| Never count a revert with fetched bytes | A market order beyond its limit price would stay open for an hour, and trade when the price came back. |
| **Count it once it has repeated with other bytes** | Chosen. It misses a source whose bytes change and are all wrong. With a source whose bytes never change, an order that reverts waits until it expires. |

## A recovery

The lost history took the appended bytes with it, so a lost transaction's digest matches no order. Without more, no key was suggested for it in 19 of 500 seeds of the simulation, and an operator
who dismissed it would have doubled the trade. An outside transaction's record now keeps the first 1,025 bytes of its call, and an order with `append` matches any call that extends its own. That is why its `data` is limited to 1,024 bytes.
Hashes of each possible prefix would be an eighth of the size, but only for `data` that ends on a word.

In an order's own slot, only the journaled bytes count as its call. With other bytes it is an outside transaction, since a short `data` may be many orders'.

## SoftHSM

The example's first run failed because a signer found no token. SoftHSM rewrites a token's file at each login, and 14 of 400 processes that were started three at a time missed the token. A development cluster
now starts such signers in turn.
