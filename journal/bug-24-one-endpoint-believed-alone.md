# Bug 24: one endpoint was believed alone once the other was late

**Found** earlier, and kept as a documented limit ([endpoint-core.md](endpoint-core.md)). An independent tester, a model, showed it on real processes.

**How it showed.** One endpoint lied while the honest one was paused for a second: 50 of 50 stops traded on a price that had not moved. With the honest one down for 14 s,
50 of 50 orders traded and were reported as `reverted`, after which the manual calls a new key safe. A liar could also invent a block that the chain was late with, pass simulations
between two spot checks, and have an order that reads nothing signed at its own block.

**Cause.** The core counted a vote as enough when no other was *expected*. So the second opinion was dropped just when it was needed. `min_endpoints = 2` was off by default, and covered only signatures.

**Fix.** One rule, the quorum (`internal/chain/endpoint/quorum.go`): where two or more endpoints are listed, a lone vote is never agreed, whatever became of the others.

- Every simulation is compared, so the spot check, `Joint` and the list of "decisive" calls are gone. An order that reads nothing reads its signer's nonce, so that two have its block.
- A late endpoint is waited for if the quorum needs it. A check that one endpoint answered is `Short`: a call is sent again on it, and never signed.
- `endpoints_too_few` is urgent, and names the endpoint. `init`, `doctor` and the manual advise three.
- An executor that lacks a quorum reports a head that stands still. The leader's rule for executors that lag then moves its leases, unless all are as badly off.
- On a chain that may be idle, a stuck endpoint's old head was a block "that both have" for ever. After 10 s it no longer is.

`min_endpoints = 1` keeps the earlier rule, so its bookkeeping of silence stays. The warnings use that too.

**Tried and taken back.** I first planned to give every lone answer to a check as unknown, which would have stopped resends. I then required a quorum of pending nonces, which every new leader reads before it signs anything:
an election during an outage would have stopped no-ops. Both now take one endpoint's word, since nothing new is signed on it.
The warning of an endpoint that is too slow first outlived its cause on an idle chain, because nothing measured it again. It is now examined while it is too slow.

**Tests.** `internal/lab/dst/quorum_test.go`. On the old core, `TestALiarIsNotBelievedWhileTheOtherEndpointIsOut` failed in 15 of 24 cases, and `TestAnOrderThatReadsNothingIsNotSignedOnOneEndpointsBlock` failed.
`TestWithTwoEndpointsAnOutageIsWaitedOutAndShown` holds that the wait is shown, ends with its cause and costs no signed call. On processes there are `TestWithTwoEndpointsOrdersWaitForOneThatIsOut`,
`TestOrdersWaitForAFaultyProviderThatIsOneOfTwo`, and the scenarios `two-endpoints` and `mixed-two-endpoints`. Tests that take an endpoint out and demand progress have a third.

The simulation used to delete each lie that would have passed on one word, lied only on a chain's last node, and always had `min_endpoints = 1`. It now deletes nothing, strikes any node, and draws the default three times in four.
With 1 it tells only the lies that a canary shows. So changed, it failed 5 of 300 `-endpoints` seeds on the old core, and none on the new.

**On real processes.** Both of the tester's cases and their controls pass: no stop trades, and 50 of 50 orders confirm.

**Cost.** With two endpoints, an outage of either holds triggers, new calls, fee bumps and ends, and orders can expire meanwhile. So does one that is slower than three quarters of `max_check_age`.
A call over one endpoint's gas cap waits. Every simulation goes to every endpoint. I did not measure the benchmarks again. `T3` and `C5` now run on three endpoints.

**Two endpoints went unnamed,** and two tests had been eased for it: one whose cap on gas leaves a call with one opinion, and one of three that has no receipts. The first now raises `endpoints_too_few`.
The second is asked for the missing block again every 2 s, and raises `degraded` after 10 s. Both tests demand the name again, and `lacks_test.go` has the rules.

**A lone endpoint could refuse a call until it got a no-op.** With the other out, a sound order failed as `unincludable`. A refusal now counts only while the call's checks have a quorum, so the call waits with the rest of the chain.
`TestTheOnlyEndpointThatAnswersCannotHaveACallGivenUp` failed first. It was not run on real processes.

## What is left

- **While the others are behind, one endpoint can hide a change in the blocks that they lack.** *No fix is possible.* Take two runs, in each of which every endpoint shows block N, and N is younger than `max_head_age`.
  In the first, N is the chain's head and the precondition holds, so the order must be signed. In the second, block N+1 has made it false, one endpoint has not got that block, and the other withholds it.
  Kestrel gets the same answers at the same times in both, so it acts alike in both. Waiting for N+1 only moves the argument on by a block, and on an idle chain it never comes.
  The block's age does not tell them apart either: slots are missed, and timestamps are whole seconds. `max_head_age` bounds the harm, and `min_block` ends it for what the client has seen.
  If the endpoint that has the block does show it, the call must pass there: see [bug 27](bug-27-stale-head.md). `TestOpenBug24NoChangeIsHiddenWhileTheOtherEndpointIsBehind` shows it.
- **While no other answers, it can have a signed call sent again.** *No fix is possible:* it could as well send the copy that it was given. That argument was wrong for an endpoint that is only broken, and [bug 223](bug-223-resend-on-one-endpoints-word.md) ended such resends.

## From version 6

What is left is a limit of any sender, and stands in the [guarantees](../docs/guarantees.md#what-no-sender-can-do).

- `TestOpenBug24NoChangeIsHiddenWhileTheOtherEndpointIsBehind` became `TestMinBlockKeepsAnEndpointFromHidingAChange`, which asks for what is stated.

## Open again

Stating a fault in the manual does not fix it. So the expected failure is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).

## Fixed where the chain makes empty blocks

The argument above assumed that Kestrel must sign at once. It may wait, and timestamps show when the wait is over. So an order is now checked on [no block from before it](blocks-since-an-order.md).
`TestNoChangeIsHiddenWhileTheOtherEndpointIsBehind` was the expected failure, and passes unchanged.
On real processes, with one endpoint frozen and two four blocks behind, 10 of 10 orders traded on a false precondition. Now none does.

## No fix is possible where it does not

This part is **open**, as `TestOpenBug24NoChangeIsHiddenOnAChainWithoutEmptyBlocks` shows. Take two runs in which every endpoint shows block N, and answers truly about it.

1. N is the head, the precondition holds, and nobody else sends anything.
2. Block N+1 has made it false. One endpoint hides that, and the others get it only after a time T.

In the first run no further block ever comes, so the order must be signed after some wait W. Choose T above W. Until W Kestrel gets the same answers at the same times in both, so it signs in both.
A sender could escape this only by paying for a transaction of its own before each order, and waiting to see it mined. That doubles the nonces and was not built. `min_block` and the guard each end it.
A second reader, a model, checked this. It needs only one wrong endpoint and late messages, which the fault model allows.

## A stated limit from version 8

A review, by a model, found no fix where a chain can stand idle. I checked that against the two runs above, and looked for something else that could differ between them.

| What might differ | Why it does not help |
|---|---|
| The head's age | An idle chain's head is as old as you like in the first run. |
| The pending block, or the pool | The endpoint that lags truly lacks the change, and the other can hide it there too. |
| A third endpoint | It can lag as well. Only one may be wrong, but any number may be late. |
| A no-op of Kestrel's own, seen mined on two endpoints before each order | This does tell them apart, so the claim holds only for a sender that just reads. It costs a transaction and a block's wait for every order with a condition, which is more than the guard, and the guard closes the whole gap. Not built. |

The limit is narrower than the known issues had it in one way, and wider in another. It covers only chains that can stand idle: anvil, go-ethereum's development chain, and an unknown chain until it has shown an empty block. Arbitrum makes no empty blocks, but never idles, and has the rule of timestamps. But `max_head_age` does not bound it, since an idle chain's head never grows too old.

The [guarantees](../docs/guarantees.md#what-no-sender-can-do) state it. `TestOnAnIdleChainAChangeStaysHiddenOnlyWhileNobodyNamesItsBlock` replaces the expected failure: one endpoint that shows the block, or `min_block`, is enough.
