# Bug 263: one lost read hung viem, and one 429 killed ethers

**Found by** an independent tester, a model.

**How it showed.** After one unanswered `eth_blockNumber`, three viem waits timed out for trades that had run. One 429 ended an ethers process on an unhandled rejection.

**Cause.** Both libraries keep their timeouts and retries in their HTTP transports, which a custom provider replaces. The provider made one bare `fetch`.

**Fix.** `endpoint.ts` makes four tries after faults, as viem does, and twelve after a 429, as ethers does. A try gets 10 s, doubled after each fault, so that a slow `eth_getLogs` still ends. An endpoint's own error is passed on.
Using viem's transport would be less code. But the client has no dependencies, and an ethers script would have had to install viem.

**Tests.** The last two stories of `wallet.test.ts`. In the tester's cases, 0 of 3 waits time out, and the script exits 0.

**Why no judge saw it.** No test's endpoint had faults. [The comparison with a wallet](provider-against-a-wallet.md) gives both the same ones.

**Cost.** A dead endpoint is reported after a second, and a silent one after 150 s.
