# Bug 219: viem called an unknown outcome a revert

**Found by** an independent tester, a model.

**How it showed.** The link to the executors broke for 35 s after a submission. viem threw `ContractFunctionRevertedError`, and the trade ran.

**Cause.** The error had the code -32603, which viem takes for a revert. Three other errors said "rejected" of a call that could run: a refusal after an unanswered try, a refused wait after the order was saved, and "already sent".

**Fix.** Only a saved failure, or a submission that is known not to be saved, gets 3 or -32003. Whatever is not known gets 4900, "already sent" gets -32002, and a refused lookup 4100.

**Test.** "a send whose answer is lost is no revert", in `wallet.test.ts`. In the tester's case viem now says that the provider is disconnected.

**Why no judge saw it.** The test of a lost answer matched the error's text, and not its class. [The comparison with a wallet](provider-against-a-wallet.md) asks each library whether it is a revert.

**Cost.** A script that compared codes must follow the table in the client's README.

**Left.** ethers makes a `CALL_EXCEPTION` of any error of a provider's `eth_call` or `eth_estimateGas`, such as an endpoint that stays down. No provider can prevent that. So an estimate does not fail if its call's order is found.
