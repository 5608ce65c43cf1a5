# Bug 441: without `eth_simulateV1`, a late price is judged at the head's time

**Found** while fixing [bug 432](bug-432-a-price-too-old-for-the-next-block.md), of which it is the remainder. Version 7 [narrowed it](#the-fix), and version 8 [fixed it](#version-8-require-the-override).

If the endpoints did not answer the run of an update call in the next block, a plain order was signed on the check at the head alone. A source that was late by up to a block more than the venue allows then made it revert.

## A rate limit is enough

An independent tester, a model, showed it on real processes whose endpoints serve the method. On Ethereum's model, prices lasted 20 s and the source lagged 24 s. Each run had 90 orders with a `gas_limit`, at 3 a second.

| Run | Failed as `reverted` | Of those, too old for the first block after the signature |
|---|---|---|
| A learnt limit of 30 requests a second, three runs | 5, 4, 4 | 2, 0, 2 |
| A stated quota of 30, with no refusals | 4 | 0 |
| No limit | 0 | 0 |

`LastingTest.Result` passed any run that was not answered, and so one that was refused for its rate. After 10 s of misses, as in any outage, a lane also left the run out.

## The fix

- The run goes as `eth_call` with the time as a block override. A second call in the same request returns its timestamp, and so shows whether the endpoint obeyed.
- An endpoint that refuses or ignores the override gets `eth_simulateV1` for the next 10 s, in a request of its own. Both ways give the same kind of answer, so such endpoints never seem to disagree.
- An unanswered run is no pass. The order waits, unless the endpoints have shown that they cannot make it. A rate limit never shows that.

These ran on real processes, on Ethereum's model with the same lag. A proxy stood before each endpoint, and the machine was overloaded.

| Run | Failed before | Failed after |
|---|---|---|
| No `eth_simulateV1` | 20 of 20 | 0 |
| Every `eth_simulateV1` refused for its rate | 16 of 20 | 0 |
| Seven in ten refused so, and the override ignored | Not run | 1 of 20 |
| A learnt limit of 30 requests a second | 10 of 120, then 1 of 120 | 3 of 120 |
| The same, and the override ignored | Not run | 0 of 120 |

The four that failed after the fix were signed with prices about a second old, which aged once they were signed. So were the eight that I examined in the first old run under the limit. The one in the second was 25 s old.

**A wrong guess.** At first one second of late runs counted as the lack of `eth_simulateV1`, to end [bug 442](bug-442-slow-simulations-hold-orders.md) wholly. In the third row, 12 of 20 orders then failed with old prices.
It now takes 10 s, and a rate limit restarts that count.

**Tests.** `TestNoCallIsSignedWhileItsPriceGoesUntestedForWantOfAnAnswer` failed first. So did cases of `TestEitherWayRunsACallAtALaterTime` and `TestARateLimitIsNotTakenForTheLackOfARunAhead`, which run on geth. Anvil was not run.

**Why no judge saw it.** As for bug 432: on chain it looks like a price that aged after its signature.

**Cost.** A check has one `eth_call` for each feed and one more, in place of an `eth_simulateV1` for each feed. An endpoint without the override is asked for it again every 10 s, which costs that check a second round trip.
Orders wait for as long as a rate limit keeps the run out, or an endpoint that they need hangs on every request with the override.

## Version 8: require the override

Version 7 signed the order untested if no endpoint obeyed the override, and each lacked `eth_simulateV1` or had been late with it for 10 s. It feared stopping every such order for good. But that can be named, and tested before an upgrade, where a revert on chain costs gas and the order.

The run is now an ordinary `eth_call` with a time, and two endpoints must agree on it as on any other call. One that has not obeyed the override gives it no answer.
The order waits. Its last check names the lack at once, and `status` after 10 s. `doctor` fails such an endpoint on any chain that has an update call.
The second way, with its timers, its request of its own and its memory of what each endpoint lacks, is deleted.

| Option | Result |
|---|---|
| Keep both ways, and only stop signing untested | Not built. It keeps bug 442, and the guess of when slow means lacking. |
| Require `eth_simulateV1` | Not built. It is the slower and more often rationed method, as the runs above show. |
| **Require the override** | Chosen. Geth and anvil 1.7.1 obey it. No other client was run. |

**Tests.** `TestNoCallIsSignedWhileItsPriceGoesUntestedForWantOfAnAnswer` has the former expected failure as a case. `TestAnEndpointThatObeysNoOverrideOfTheTimeGivesNoAnswerAndIsNamed` puts five kinds of gateway before geth.
`TestAPlainOrderWithAppendWaitsForTwoEndpointsThatRunACallAtALaterTime` runs real processes with three endpoints. The order waits while none or one obeys, and was mined within a block once two did.

**A wrong guess.** I expected the warning to name an endpoint that hangs on the override too. But its try ends just as that of a slow endpoint which is no longer needed, so only `doctor` names that lack. The order waits all the same.

**Cost.** An endpoint with `eth_simulateV1` and no override no longer serves these orders. A gateway that fails a whole request for the override also holds up the other orders in that check.
Before, a run that passed on any one endpoint was enough. Now a disagreement makes the order wait.
