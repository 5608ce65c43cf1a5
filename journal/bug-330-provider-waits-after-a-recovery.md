# Bug 330: after a recovery, a running script waited for ever

**Found by** an independent tester, a model.

**How it showed.** A script's call was signed and not mined when the stores were restored, and the fence used its nonce. Its receipt never came. If the backup had the order, the next send hung too.

**Cause.** A recovery needs each client to replay. The provider hides its keys from the script, and did not replay them itself.

**Fix.** It remembers the orders that it has saved (`saved.ts`). When a receipt's poll or a send finds one lost or held, it calls `replay` with all of them, and with every failure that it knows. An order that is now refused is cancelled, so that its wait ends.

| Option | Verdict |
|---|---|
| Throw, and say to rerun the job | An error in ethers' poll ends the process, and the rerun meets [bug 329](bug-329-rerun-after-a-restore.md). |
| Submit only the awaited order | Earlier failures would stay forgotten, or held. |
| Replay the whole run | Chosen |

**Tests.** Four in `restore.test.ts`, against scripted stores. On real processes, the tester's script now gets its receipt, and runs each call once and in order. That was run with a lost plain order, and with a held guarded one.

**Why no judge saw it.** The provider's tests had no restore, and the recovery's had no provider.

**Cost.** A send that waits reads its order once more every 3 s. While an order stays held, the run is replayed as often. As with any replay, an operator's cancellation that was lost, and that the script never saw, is undone.

## The fix was incomplete: a wait that asks for no receipt

Another independent tester, a model, began viem's wait while the stores were away. 40 s after the recovery there was no order, and the wait was still pending.

**Cause.** viem polls `eth_getTransactionByHash` until it finds the transaction, and only a receipt's poll began a replay. The tests had polled only receipts.

**Fix.** Both methods now read the order through one function, which replays a lost or held one. It adds no read.

**Tests.** Two more in `restore.test.ts`, for a lost and a held call, fail without the fix. The tester's case now gets its receipt within 2 s of the recovery, with one trade, plain and guarded. Its control still passes.

**Not tried.** The tester also read that a replay leaves out the `claim-` marks of a job on several shards. No case has been run for that.
