# What real chains and providers do differently

Kestrel was read against the sources of clients and the documents of providers. No public chain or provider was contacted, so "fixed" means
against the simulator's models and dialects, or go-ethereum. `test/providers_test.go` also runs the main job on go-ethereum and anvil behind proxies that play ten of the faults. This is what became of each difference.

| Difference | Now |
|---|---|
| 25 s is two of Ethereum's blocks, so a no-op replaced a bump that no block had seen | Fixed. A bump gets a block before it is judged. |
| A burst through a rate-limited provider collapsed | Fixed: lanes [check only what can be sent](spending-calls.md#behind-a-rate-limit). |
| Arbitrum sequences a batch one block at a time | Fixed, for sends that answer late and for those that answer at once. |
| A WebSocket announces blocks that HTTP does not serve yet | Fixed. The read is retried, and heads are then taken from polls. |
| A stalled Arbitrum node looked idle | Fixed. Its preset never idles. |
| Idling cost more than a provider's daily quota | Fixed: [under two calls a second](spending-calls.md#idle), and one more for each block with resting triggers. Infura's WebSocket has another path than its HTTP, so give its `wss` URL. `kestrel doctor` shows whether heads are pushed. |
| A pending nonce may omit our sends | Fixed. The lane notices, and stops relying on it. |
| Batch limits come in many words, and `max_batch = 1` sent nothing | Fixed. Whatever is refused whole is halved. Of the providers that take no batch, Flashbots Protect still cannot mine a no-op. |
| Polygon: a node's cap of one coin on a transaction's fee overrides the ceiling | Fixed: `node_fee_cap` raises it. It is not learnt, since a call that is signed over a node's cap can only be replaced by a no-op. |
| Catching up an hour of Arbitrum takes minutes | Fixed: the follower [leaps](spending-calls.md#after-an-outage). An outage that is shorter than finality is still read block by block. |
| Under Amsterdam a new storage slot costs more than the margin on an estimate | Fixed. The slot's price is [measured](gas-limits.md). |
| A `gas_limit` under the floor for its data, or under Nitro's L1 gas, counted as unknown; reth's "Revm error" counted as a revert; Monad, Besu, reth and Nethermind refuse sends in other words | The texts are recognised, from those clients' sources. None of them was run. |
| Polygon's blocks may take 1.5 s | Harmless. The block time only sets how long Kestrel waits. |
| The first read of a block was seldom compared if endpoints were over 200 ms apart | Fixed: [the slower one is waited for](endpoint-core.md). |
| Arbitrum may order by tips | Unconfirmed. `min_tip` sets one. |
| One invalid call voids a whole `eth_simulateV1` | Fixed. |
| Under Amsterdam receipts do not add up, and a fork may add a header field | Fixed: [flaws](endpoint-core.md#flaws). |
| eRPC retries the failing canary's error, and holds its batch | Fixed. That canary is an ordinary revert. eRPC itself was not run. |
| Clients differ on whether an estimate reverts | Fixed. An `eth_call` decides. |
| A view's other words depend on the base fee | Fixed. Only the words that a condition reads are compared. |
| A call may revert only at a real gas price | Fixed: [simulations name one](#a-simulations-price). |
| Honest nodes differ on `finalized` for minutes | Fixed. Public chains get 15 minutes, and a slower head is allowed for. After that the warning is still urgent. |
| A chain has no EIP-1559 | Nothing is signed, and `status` names the cause. |
| Receipts lack `effectiveGasPrice`, or a node lacks `eth_getBlockReceipts` | Fixed. |
| More error texts: reth's "Response is too big", proxyd's limit on one sender, QuickNode's "request limit" | Recognised. Other rate limits are learnt when they refuse a poll. |
| Besu says "Internal error" for out of gas | Fixed. That answer to a call with a gas limit counts as a suspicion, and the order fails only if an agreed estimate exceeds its limit. A node that says it for another reason fails no order. It was run on go-ethereum behind a proxy. |
| An endpoint lacks `eth_simulateV1` | `kestrel doctor` says so, and `kestrel lanes` once an order has needed it. It is no warning, since some providers would then never be `healthy`. |
| Nitro's `eth_simulateV1` charges no L1 gas | Left. The limit is never under the estimate, which has that gas. Only a contract that skips work when gas is short could be misjudged, and only if its threshold lies within the L1 gas of the limit. |
| Monad charges the whole gas limit | Left. A margin that is too small loses the order, and one that is too large costs a fee. The manual says to give `gas_limit` there. |
| HyperEVM takes 8 nonces and alternates block sizes; reth keeps 16 a sender | Left to [settings](../docs/chains.md#presets), since neither could be run. Past a pool's limit, sends are repeated and lanes show as stuck. |
| Base may delay a transaction for its data, whatever its tip, and a block can be full of data | Left. Such a block looks as if it had room, so the tip is raised, which is what helps. If others are still mined and ours is not, the 60 s promise has it replaced by a no-op, like any call that builders refuse. `rearm` brings it back. |
| A node runs a batch's estimates one after another | A batch that comes late is [split](slow-reads.md), so the rate falls and does not collapse. Orders with a `gas_limit` need no estimate. Real times were not measured. |
| What a simulation costs a provider's bill, and a mainnet node's time | At Alchemy's weights, choosing a lone order's gas limit costs about 250 units on two endpoints, as much as its send. A batch shares the simulations. The time was not measured. |
| A long backup does not list in five minutes | Fixed. The limit is now a minute for each page. No test waits that long. |
| A second of errors from an object store ended a restore | Fixed. A read is tried for about half a minute. |
| A killed upload leaves its parts | [The manual](../docs/backup.md) asks for a lifecycle rule. |
| With no credentials, the S3 library goes on unsigned | Left. The bucket's refusal is logged at the first listing, and `backup_late` follows. A host's role may come late, so the backup keeps trying. |
| Raft's local reply to an append is delivered before the write is durable | Harmless, since votes and acknowledgements are held until then. It is outside the library's contract, so read it again at each upgrade. |
| Pebble may only queue an ingest | Harmless, since a flush follows. Two comments were wrong, and are mended. |

## A simulation's price

With no price, `tx.gasprice` is zero in a check. A contract that limits the gas price then passed, and reverted on chain. One that refunds its keeper was estimated too low.

| Option | Why, or why not |
|---|---|
| Name the price, and override the sender's balance | Not every endpoint takes overrides, and the call could then spend a value that the signer lacks. |
| Name it, and recognise "insufficient funds" and "under the base fee" | That is one more list of phrases. |
| **Name it, and ask again without it whatever gets no verdict** | No answer is worse than before. Only a poor sender or a failing node pays a second round trip. |

An order that could not be signed at the market's price is simulated with none, or a spike that it would have waited out could fail it. `eth_simulateV1` names none, since one unaffordable call voids a series.
The lab's `trap` had relied on the gap, and now skips its simulation. On Nitro a price should make `eth_call` charge L1 gas, which a bundle measures and takes from each member. Calls with tight limits may then be asked one by one. That was not run.
