# Following a fast chain cheaply

With 200 ms blocks, following took 6,500 to 9,000 of three providers' 30,000 units a second. At a tenth of those quotas two shards signed nothing, and in R4 nothing was signed for 15 s after the fault.
I logged every request by kind and method. The figures are single runs on three shared cores, with 3 or 6 executors and 16 keys, on the model of Base.

## The floor

Two endpoints must agree on each block. Its receipts weigh 500 units, a single receipt or a block 20, and a call 26.

| | Cheapest read, on each of two endpoints | Floor, units a second | Before | Now |
|---|---|---|---|---|
| Busy: over 24 of ours in a block | All receipts | 5,000 | 6,550 | 5,490 |
| Calm: 23 orders a second | The block's senders, and our 4.6 receipts | 1,120 | 5,270 | 1,600 with a quota configured, and 5,270 without |
| Idle | One call for the signers' nonces | 260, or 70 with no trigger | 5,020 | 470, and 1,110 without |

Others' tips add one whole block in 3 s, or 330 units a second, and the final block up to 270.

## What each change gained

| Change | Its gain | Its price |
|---|---|---|
| A third endpoint is asked for a block only if two do not agree | Its receipts in R1 fell from 1,380 units a second to 400. Fewer refusals helped too. | A hung endpoint delays agreement by 200 ms. A third endpoint's false receipts are seen only in its turn. |
| One block's tips stand for 3 s of blocks with room | The idle row. Before, a block was skipped only if it was under a twentieth full, which Base never is. | A cascade's first tips may be a few seconds old. |
| Our receipts are picked, where that halves the price | The calm row, with a quota. With none known, blocks are read whole, since the weights are a guess. | A round trip, for triggers too, and a call for each receipt |
| A new leader's comparison of nonces waits for no third endpoint that is out of quota | R4's slowest urgent order fell from 15.4 s to between 3.0 and 7.6 s, together with the rows above. The log showed 34 calls going to a browned-out provider eight at a time, and the follower replaced before they ended. | A transaction that only that endpoint's pool holds is missed, so it is done only where the journal cannot have gone back ([bug 173](bug-173-unread-pool.md)). |

`eth_feeHistory` would give each block's tips for 20 units, but they include ours, and some endpoints lack it. Asking the leader for its attempts would save picking's round trip,
but needs the nonces as proof, and pays for each receipt that is not mined yet. I built neither.

## A tenth of the quotas, with two shards

| Step | Most blocks behind | Slowest urgent stop |
|---|---|---|
| Picking alone | 172 | 28 s |
| Looks are charged as sweeps, and a new follower picks from its first block | 45 | 39 s |
| A starved follower does without others' tips, and asks for no header that was pushed | 14 | 6.5 s |

**I had expected picking to be enough.** But a follower that lags causes looks at the nonces, 16 calls on each endpoint every 750 ms for each shard. They shared its budget and took 60% of the quotas, so it never caught up.
The cascade still does not slow in proportion. Following and one trigger take 1,600 of the 3,000 units, and checks hold one or two orders, so about one order a second is signed in place of 40.

## A lane and a reorg

A lane judged its slots only when the store's cursor moved. If a transaction was mined and dropped while the follower lagged, it counted as sent until the follower caught up. The lane now asks the chain again whenever its own head changes branch.

It does not resend a slot that the store has seen mined. Only the store knows whether the reorg has also undone that order's prerequisite, and a follower that has reported the block is near the head anyway.
R4's longest gap was 5.3 s before and 3.6 to 5.2 s after, so there the rule gains little. In the simulation, with no block readable, the gap closes within 2.5 s and otherwise stays open.

## An independent test

An independent tester, a model, ran real processes against the simulator. The quickest endpoint told twelve lies in turn, such as false senders, hashes and statuses, missing transactions and logs, and a fork.
Each came with a reorg, and some with a killed leader, or with a second endpoint out of quota. The four runs had about 750 orders each: plain and guarded, with one shard and two, two endpoints and three, and quotas configured and learnt.
Every order ran once, and was confirmed in its true block. Nothing halted without cause. With three endpoints, an outside transaction that the liar hid halted its lane within a second.
On anvil, with quotas configured, false senders and six reorgs, 150 orders ended truly, and the outside transaction was seen.

| Found | Outcome |
|---|---|
| After a rollback, orders ran twice because a third endpoint's nonces were skipped | [Bug 173](bug-173-unread-pool.md), mended |
| A tenth of the quotas carries far under a tenth of the orders | [Bug 174](bug-174-a-tenth-of-a-quota.md), open |
| Sends that two endpoints lost never reached the third | [Bug 175](bug-175-third-endpoint-gets-no-send.md), mended |
| `doctor` counted 10 calls for an order. On three endpoints one took 31, or 16 with `gas_limit`, and 19 at 23 orders a second. At rest it said 25 million calls a month, and 24 were measured. | It now counts 32. Its figure for triggers was not measured. |
| One endpoint's false statuses raised `orders_reverting` for about 30 s, though no order ended by them | Not mended |

The tester read this work's changes to the simulation, and found no judge looser. No script's expectation changed. Not tried: go-ethereum, an upgrade under load, and real public hosts.

## The slowest endpoint was never tested

Reads that need agreement went to the two quickest endpoints every time. A third that had once been slower was not asked again, so its lie about receipts was never named. It was never believed either.
`TestNoLieIsAgreedAndTheLiarIsNamed` failed whenever its liar happened to be that one. Now every read also asks an endpoint that has given no receipts for three blocks. The figures above are from before this change.
