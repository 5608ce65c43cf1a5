# Bug 216: viem reported success for an order that failed

**Found by** an independent tester, a model.

**How it showed.** With two confirmations, a cancelled order's receipt said `success`. Under the guard, ten trades' receipts held 82 fills, and a trade that a reorg had undone said `success`.

**Cause.** Once a receipt has its confirmations, viem reads it again by the `transactionHash` in it. That was the no-op's or the carrier's, and the provider passed the chain's receipt on.

**Fix.** A receipt shows a real hash only if that transaction is the call's own success. A failure and a member show the handle. The provider also remembers the real hashes that it has shown, so a second read is judged by the order:
a revert after a reorg waits for finality like any other. `provider.order(hash)` gives the real hash.

| Option | Verdict |
|---|---|
| Only remember each real hash's handle | A carrier's members share one hash. |
| The handle in every receipt | Simplest, but breaks scripts with `signer` that keep the real hash, for no gain. |
| The handle only where the hash is not the call's own | Chosen. The others were not built. |

**Tests.** In `wallet.test.ts`, the stories of logs, of a revert on chain, and of a reorg during a wait. The tester's cases now give `reverted` twice, and 20 fills for 20 trades.

**Why no judge saw it.** No test waited for more than one confirmation. [The comparison with a wallet](provider-against-a-wallet.md) does.

**Cost.** A script that took a guarded call's real hash from its receipt must ask `provider.order`.
