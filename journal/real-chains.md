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
| Polygon: a node's cap of one coin on a transaction's fee overrides the ceiling | Open. That is the default of bor and go-ethereum, so a higher offer would be refused there. No setting raises it. |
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
| A call may revert only at a real gas price | Open. Simulations name no price, so that neither the base fee nor the balance can fail them. |
| Honest nodes differ on `finalized` for minutes | Fixed. Public chains get 15 minutes, and a slower head is allowed for. After that the warning is still urgent. |
| A chain has no EIP-1559 | Nothing is signed, and `status` names the cause. |
| Receipts lack `effectiveGasPrice`, or a node lacks `eth_getBlockReceipts` | Fixed. |
| More error texts: reth's "Response is too big", proxyd's limit on one sender, QuickNode's "request limit" | Recognised. Other rate limits are learnt when they refuse a poll. |
| Besu says "Internal error" for out of gas | Open. The order waits, and does not fail. |
| An endpoint lacks `eth_simulateV1` | `kestrel doctor` says so. `status` does not. |
| Nitro's simulation charges no L1 gas; Monad charges the whole gas limit; HyperEVM alternates block sizes; reth keeps 16 a sender; an OP block can be full of data | Not addressed here, and not run. `max_in_flight_per_signer` and `gas_limit` are the operator's means. |
| What a simulation costs a provider's bill, and a mainnet node's time | Not measured. |
| A long backup is slow to list, object stores fail briefly, and killed uploads leave parts | These concern [the backup](backup.md), and were not addressed here. |
