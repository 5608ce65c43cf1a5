# Bug 221: the provider ran a script's sends in reverse

**Found by** an independent tester, a model.

**How it showed.** `await setPrice(1111); await setPrice(2222)` ended at 1111 in 5 of 20 pairs under the guard, with no fault. With `signer` it did so when miners shunned the first call.

**Cause.** A send returned once signed, and nothing tied the next order to it. Guarded orders take different keys, and a void try goes to the back of its lane.

**Fix.** A send submits its order only once those that had returned before it began have had their turn: mined with a success, mined with a revert that counts, or failed.
Under the guard it also names the last success as `after`, so that the guard keeps the order through a reorg.

| Option | Verdict |
|---|---|
| `after` alone | A plain order would wait a finality. One revert would fail every later call, which a wallet runs. |
| `exclusive` | Jobs share a tag, later orders may pass, and nothing could share a carrier. |
| `once`, so that nonces keep the order | Does nothing under the guard, and a bystander of a stuck nonce would fail. |
| Wait in the provider | Tried, by leaving `after` out of the fix. A reorg then reversed both guarded pairs. |
| Wait, and give `after` under the guard | Chosen |

**Tests.** The two stories of order in `wallet.test.ts`. The tester's cases give 0 of 20 and 0 of 1 in reverse.

**Why no judge saw it.** Its tests counted fills, whose order they ignored. [The comparison with a wallet](provider-against-a-wallet.md) reads the order from the chain.

**Cost.** Sends in a row take an inclusion each: the tester's 20 pairs took 82 s against 55 s. After a no-op from `signer`, the next send waits a finality. If a reorg makes a guarded call fail, those that followed it fail too.

**Still open.** Two cases after a reorg, which the client's README names. An order has one `after`, and that demands a success, so closing them would cost a finality for each send.
"Open bug 221", in `turns.test.ts`, shows one of them with scripted orders. None has been run on a chain.

## A try that was still open

The tester of this fix, a model, reversed two guarded sends with no reorg, once in 1,278 under load. The first call's second carrier reverted, which ended its turn, and its first carrier was then mined.
A revert now ends a turn only if no earlier try is open. "A revert ends no turn while an earlier try can still run" failed first, and the tester's case runs in order. The next send waits until that try is closed.

## A guarded revert that a reorg undoes

A third case was open: a later call cannot name a reverted one as `after`, so a reorg could run the two in reverse. A guarded revert now ends its turn only once it is final, as its receipt already did.
"A guarded call whose revert a reorg undoes still runs first" was the expected failure. It scripts the orders, and the case was not run on a chain. The cost is a finality for the send after such a revert.

## An attempt on the overlapping sends, undone

In commit bf6e92b2, a guarded send waits until each earlier one that its `after` does not cover is final. The open bug's test then passes.
But every send follows all that have returned, so concurrent workers pay at nearly each one. Four workers with eight sends each took 16.4 s in two runs, against 5.4 and 5.9 s. That is about one finality for each send, which is 13 minutes on Ethereum, and it was judged worse than the bug.
A fix needs an order that can follow several others, whether they succeed or not. The guard has no such rule.
