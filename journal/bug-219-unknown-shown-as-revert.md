# Bug 219: viem called an unknown outcome a revert

**Found by** an independent tester, a model.

**How it showed.** The link to the executors broke for 35 s after a submission. viem threw `ContractFunctionRevertedError`, and the trade ran.

**Cause.** The error had the code -32603, which viem takes for a revert. Three other errors said "rejected" of a call that could run: a refusal after an unanswered try, a refused wait after the order was saved, and "already sent".

**Fix.** Only a saved failure, or a submission that is known not to be saved, gets 3 or -32003. Whatever is not known gets 4900, "already sent" gets -32002, and a refused lookup 4100.

**Test.** "a send whose answer is lost is no revert", in `wallet.test.ts`. In the tester's case viem now says that the provider is disconnected.

**Why no judge saw it.** The test of a lost answer matched the error's text, and not its class. [The comparison with a wallet](provider-against-a-wallet.md) asks each library whether it is a revert.

**Cost.** A script that compared codes must follow the table in the client's README.

**Left.** ethers makes a `CALL_EXCEPTION` of any error of a provider's `eth_call` or `eth_estimateGas`, such as an endpoint that stays down. No provider can prevent that. So an estimate does not fail if its call's order is found.
A wallet on a node has this too: ethers makes the same exception of any JSON-RPC error that answers those two methods. An estimate that fails now waits for Kestrel, and [counts as the call's failure](bug-218-rerun-repeats-a-failed-call.md), so the call does not run.

## An endpoint's code as a verdict

The tester of this fix, a model, found a regression. The new check of the endpoint's chain passed on the endpoint's own error code. So one -32603 told a rerun that a call which had traded had reverted, and its fallback traded again.
That check now fails only as 4900 or 4901. The tester also read that a refused retry said -32003 while the first try might still arrive. It now says 4900.

"An endpoint's error is no verdict on a send" and "a refusal is no verdict on a call that may be saved, or is" failed first. The second also covers a 401 during the wait, which was already 4900. A first fix kept the endpoint's error as a cause. Its test passed, but the tester's case still traded twice, since it walks the causes. With either code, that case now ends in the unknown error, and sends no fallback.
