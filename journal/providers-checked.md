# What Kestrel assumes of providers, checked

Kestrel has never run against a real provider. A developer, a model, compared its assumptions with stored copies of their documents and source, and made a mock of each answer.
The tests are in `internal/executor/ethrpc/vendors_test.go`. They run the real RPC client over loopback, and no cluster.

| Short name | Test |
|---|---|
| Limits | `TestEachProvidersRateLimitIsLearntAndItsCallsGoAgain` |
| Shut | `TestAProviderThatRefusesEverythingIsDownAndItsRepeatsGoElsewhere` |
| Sizes | `TestRequestsKeepWithinAlchemysLimits` |
| Weights | `TestUsualWeightsAreAtLeastAlchemys`, which only compares two tables |
| Protect | `TestSendsThroughFlashbotsProtect` |

## Alchemy

The source is `alchemyplatform/docs` at c86d3428, of December 2026.

| Assumption | Page | Verdict | Test |
|---|---|---|---|
| Against throughput, a call is 26 units, a simulation 40, a send 50, a block's receipts 500, and the rest 20. | Compute Unit Costs | True, but that the chain ID is 5 and the tip 10. An older copy has 250 for a send, as the simulator still does by default. | Weights |
| A rate limit is HTTP 429, or the code 429. In a batch it comes under HTTP 200. | Throughput, Batch Requests | True | Limits |
| Requests of 1,000 calls, or of 2 MiB and one more transaction, are taken. | Batch Requests, Error Reference | True. The limits are 1,000 and 2,600,000 bytes. | Sizes |
| Replies come in any order. | Batch Requests | True. The calls also run in any order, which no mock here does. | Sizes, whose mock reverses them |
| A quota belongs to a key. | Throughput | **False.** It belongs to the account. The manual now says so. | None |
| A spent month or a bad key is an outage. | Error Reference | True: 403, 401, or 503 for its own faults. The log had only the status, and now has the provider's words. | Shut |
| Its cap on a call's gas is above `max_gas`. | Gas Limits | True: 550 million. None is given for `eth_simulateV1`. | None |

## Infura

The sources are excerpts of "Avoid rate limiting", "Rate limits" and "Pricing" at docs.metamask.io. Their repository was not read.

| Assumption | Verdict | Test |
|---|---|---|
| Its limit for a second is HTTP 429. | True | Limits |
| Its limit for a day is HTTP 402. | True. It lasts until midnight UTC, and the test has only one such answer. | Limits |
| Older answers have the code -32005. | True, by gochain/web3 issue 180 | Limits |
| In a batch, a refusal is a JSON-RPC reply. | **False,** by errors that its users quote in their tests: [bug 405](bug-405-rate-limits-in-other-forms.md). No page of Infura's was found that shows it. | Limits |

## QuickNode

The sources are its "Error Code Reference" and "429 Errors Explained".

| Assumption | Verdict | Test |
|---|---|---|
| A rate limit is HTTP 429. | True | Limits |
| Each call of a batch counts, and only those over the limit are refused. | True. Their code, -32007, is confirmed only by eRPC's source, and their words not at all. | Limits |
| Such a refusal has a known phrase. | **False** in 2023, by latticexyz/mud issue 1522: bug 405. | Limits |

## Flashbots Protect

The source is `flashbots/rpc-endpoint` at a7e8aa9, of October 2025.

| Assumption | File | Verdict | Test |
|---|---|---|---|
| An array gets an empty HTTP 400. | `request_handler.go` | True | Protect |
| An empty transfer to oneself cancels the call at its nonce. | `request_sendrawtx.go` | True if it has had such a call in the last ten minutes. Otherwise it passes the no-op on. | Protect |
| It acknowledges a repeat of bytes that it refused. | `request_processor.go` | True, for five minutes | Protect |
| A nonce behind a gap is not taken. | `request_processor.go` | True. It says "invalid nonce", as it does of a used one, so Kestrel rightly draws nothing from those words. | Protect |
| A tip of zero is refused as too cheap. | `request_sendrawtx.go` | True | Protect |
| It refuses bytes that are no transaction in words, as `doctor` needs. | `request_sendrawtx.go` | True | Protect |
| Its pending nonce leaves out private calls. | `request_intercepts.go` | True, unless the sender's key signs the request | None |
| It tries a call for 25 blocks. | `README.md` | True by default. A `blockRange` in its URL changes that, and the manual now says not to raise it. | None |

## Not checked

- Any live service. The documents may be out of date, and Protect's code has changed since that commit.
- Infura's and QuickNode's weights and limits on a batch. Without a stated quota, Kestrel weighs their calls as Alchemy does.
- How Alchemy refuses too large a batch on a socket. One page allows 20 calls there, and another 1,000.
- Limits on connections. Alchemy's free plan allows 100 sockets, and over `wss://` Kestrel opens one for each request in flight.
- Protect's rate limit, and what the relay behind it does with reverts and cancellations.
