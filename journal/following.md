# Following a chain: one follower for each shard

Someone must learn which attempts were mined, in which block, and when that block is final. Twenty-four executors must not cost
24 times the RPC, since providers charge by the call and limit the bytes.

| Side | Reads for each new block | How far it was built |
|---|---|---|
| Shared | One leased executor reads the block, all its receipts, the final block, and the accounts that it touched. The store applies them. | Whole |
| Blocks | Every executor does that for each chain on which it has a lane. | The reads and decoding, by the same code |
| Receipts | Each lane with open slots reads its nonce and balance, then the receipts of its attempts below that nonce. It reads the final block while it awaits one. | The reads and decoding |

The two alternatives, in commit 087daa4, ran beside the shared follower and reported nothing to the store. Each found 2,970 to 3,000
receipts a second at 3,000 orders/s, so they did all the reading. Neither handles reorgs, takeovers or outside transactions, and
neither pays for its reports to the store. Their figures are lower bounds.

## Figures

The standard shape has 48 lanes on 24 executors and three chains. Busy is T1 for 15 s, with seeds 1 and 2. Idle is one run. The 32 cores
were shared, with a load average of 13 to 61. RPC was counted in the executors, for following alone, over 10 s.

| | Shared | Blocks | Receipts |
|---|---|---|---|
| Busy: calls per order | 0.105, 0.105 | 0.24, 0.20 | 1.14, 1.14 |
| Busy: requests a second | 36, 36 | 576, 412 | 432, 432 |
| Busy: reply kB per order | 2.0, 1.9 | 31, 24 | 2.8, 2.8 |
| Idle: calls a second | 63 | 331 | 0 |
| Idle: reply kB a second | 34 | 518 | 0 |

Everything else takes 4.1 calls and 0.7 kB for each order, and 58 calls a second when idle.

CPU is for whole roles. The alternatives' columns include the shared follower, so their excess over the first column is their own cost.

| | Shared | Shared and blocks | Shared and receipts |
|---|---|---|---|
| Busy: executors, µs per order | 1,018, 1,075 | 1,197, 1,234 | 1,133, 1,144 |
| Busy: chains, µs per order | 376, 386 | 421, 430 | 411, 422 |
| Idle: executors, cores | 0.42 | 0.50 | 0.42 |
| Idle: chains, cores | 0.057 | 0.085 | 0.055 |

Runs of one side differ by up to about 60 µs in the executors, so these are rough: blocks add about 170 µs, and receipts about 90.

## Choice

The shared follower stays. Blocks in every executor take 12 to 16 times its bytes, and grow with the executors. A lane's own receipts
take 11 times its calls, a quarter more RPC calls in all, and grow with the orders.

A lane's own receipts do win in two places. They cost nothing when idle. And here every transaction in a block is ours: on a public
chain where few are, the shared follower reads everyone else's receipts too, and would lose on bytes. I did not measure that. But
receipts by hash cannot prove that none of a slot's attempts was mined, which `nonce_taken` needs, so that side would need the block
scan as well.

## With several shards

Each shard has a follower, so four shards read every receipt four times. On separate machines that took 27% of the executors' CPU, and at
60,000 orders/s confirmations fell behind. A block of 146,000 transactions had 267 MB of receipts, and every shard then asked for all of them by hash.

| Option | Verdict |
|---|---|
| One executor follows a chain for every shard, and reads each block once | Not built. Leaders would have to agree on it without talking, and one process would parse all of a chain's receipts. |
| Read blocks with whole transactions, to learn the senders | Not built. A transaction is about half the size of its receipt, so the cost would still grow with the shards. |
| The leader streams the hashes that it journals to the follower | Not built. The follower would need a set to keep, expire and rebuild at each takeover. |
| **For each block, the follower asks the leader for its unmined attempts, and reads those receipts by hash** | Built (`e05ca14`) |

The leader's list is only a hint. What makes the scan complete is the signers' nonces before and after the block: each must have risen by exactly
the receipts found. An outside transaction, a reorg or a pruned state breaks that, and the block is then read whole. One shard never
does this, since one call for a block is cheaper than one for each order.

Four shards of three voters at 25,000 orders/s for 12 s, on 24 cores of one shared machine, one run each:

| | p50 / p99 | Executors' cores | Executors' peak memory | RPC calls an order |
|---|---|---|---|---|
| Whole blocks | 34 / 191 ms | 5.8 | 698 MiB | 4.1 |
| Own receipts | 23 / 84 ms | 5.2 | 230 MiB | 5.1 |

On separate machines, the chains' machines moved 5.5 KB an order at 70,000 orders/s, where they had moved 10.

**My first version could give a wrong answer.** I asked the leader only for the nonces between the two readings. A node that is adding a block
may answer for its parent from it, as anvil does. The two readings were then equal, no receipt was sought, and the scan passed as complete. In
review, that answer was injected on every fifth block of a run with two shards: 3,123 orders failed, where 143 should have. I had thought about that
quirk, and talked myself into two independent safeguards that were one. Now the leader is asked for everything unmined, and only an endpoint that
already has the block is asked for nonces (`b5edc78`).

Replies hold up checks and sends that share their link. At 70,000 orders/s, reads were slow only on the machines that followed that chain, and only just after
its blocks. With 8, 2 and 1 requests of 256 in flight, runs of 12 s had a p99 of 138; 168 and 120; and 112 ms. That is within the noise. Two are used, which still
leaves room to catch up.

## The load of a block

The scheduler needs each block's base fee, the gas of all shards' keys, and others' tips. All are in the header and the receipts, so one shard pays nothing for them.
A shard that reads only its own receipts lacks the others'.

| Option | Verdict |
|---|---|
| `eth_feeHistory` | Its tips include ours, which the scheduler must never read, and it does not say whose gas it was. |
| The block with its transactions | It has gas limits, and not the gas used. |
| **The other shards' nonces, before and after** | Kept. If they account for every other transaction, the rest of the gas is ours. If not, the block is read whole, and so is the next. |

On a public chain every block has outsiders, so each shard reads it whole. That is one call, where its own receipts were one each.
Prices are not compared between endpoints, so the cheaper account of a block is taken. While only one endpoint has shown a block, its prices stand.

A pass used to read blocks, finality, accounts and triggers in turn, which is five round trips before the leader had the load. They now run together, in two.

## A follower that answers and reads nothing

It kept its lease for ever, and no stop fired. Heartbeats now carry each executor's heads. If one is past the cursor and the cursor has not moved for a second, the lease moves.

A fixed second would move it for ever on a chain whose blocks take longer to read, and each move starts the read again. So each move doubles the time, and each advance
sets it to three times what that took. With no executor able to read blocks, the lease moves at most six times in the first minute.

The heads showed a second stall. Once the lease went to the executor with the newest head, a lane whose holder was a second behind could check nothing, and kept its
lease. Lanes now leave an executor that stays behind the cursor.

An executor that did not hear the leader still sent heartbeats, so it kept its leases until its connection timed out, after 4 s. It now says that it is deaf.

## Finality beside a slow endpoint

Blocks that one endpoint had shown were read again from both, 16 at a time and one read at a time. That is slower than a 250 ms chain once the second endpoint needs
over a second for each request. Up to eight such reads now run at once. On `kestrel dev` at 10 orders/s, with the second endpoint 1.5 s slow:

| Blocks from the head to the final one | After 35 s | After 70 s |
|---|---|---|
| 61c641e | 82 | 159 |
| Eight reads at once | 30 | 17 |

That broke the judging of an endpoint that serves no receipts. It answered the later reads, of empty blocks, so it was never silent and no order ended. Only an answer
with our receipts now clears what it owes.

## A restart of a majority

A new leader that has applied no live command must suppose that every store restarted, and then all chains wait for a dead one. It did so even if two of five had run all
along. Each store now reports since which term it has followed live leaders, and the ledger takes back any later mark. My first version kept that in the leader's memory,
and a hand-over 40 ms after the restart lost it.
