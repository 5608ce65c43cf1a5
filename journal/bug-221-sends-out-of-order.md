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

**What was left, until the last section.** Two cases after a reorg, which the client's README names. An order has one `after`, and that demands a success, so closing them would cost a finality for each send.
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

## The fix: order by default, and a way out

A wrong order under default settings is a wrong result, and a wait is only slow. So the change of bf6e92b2 is back, and `ordered: false` lets a script whose calls are independent skip every wait.
It also covers a `guard` provider's unguarded calls, which go from any key: the next send waits until such a call is final.

With `signer`, a reorg could undo a call, a no-op take its nonce, and its next try run behind later calls.

| Option | Verdict |
|---|---|
| Wait until each call is final | Not built. Every send would take a finality, with no fault at all. |
| Cancel a call once the next one goes | Not built. A cancelled call gets no further try, but Kestrel also fights it with a no-op after any reorg, where a wallet's is mined again. |
| Watch for the no-op, and cancel then | Not built. Most scripts have ended by then. |
| `once` alone | Not built. A call that nothing follows would fail behind any stuck nonce, and the story "though miners shun the first" forbids that. |
| A request that takes away an order's further tries | Not built. It is the cleanest, but changes the ledger, and would not work until the version is raised. |
| `once`, and the run sends the call again unless a later one has passed it | Chosen (`renewals.ts`). A script that has died leaves a failure, and never a wrong order. |

The next order has the key `KEY+1`, and the first one's set and deadline. As with `rearm`, it goes three times for its own fault, and any number for a delay.
A step is not renewed, since another live run could have shown its failure to the script. Its `tries` serve for that.

**Tests.** `order.test.ts` makes the reorg on real processes, which no test of this bug had done. With version 7's client the passed call runs last, and a guarded send has nothing to keep it behind those that overlapped.

**Cost.** Workers that share a guarded provider pay about a finality for each send, as measured above, until they set `ordered: false` or take a provider each. A `signer`'s call that gets a no-op fails if its script no longer waits for it.
