# Bug 27: a check rested on a head that the endpoints had left

**Found by** two independent testers, both models.

**How it showed.** On Ethereum's preset with polling, about half of the orders traded on a precondition that was false 300 ms before they were submitted.
With subscriptions that stayed open and brought nothing, heads were up to 6 s old, and stops as late.

**Cause.** A check read the block that had last been polled or pushed. A subscription was trusted for a block and a half, and each new one was trusted afresh.

**The fix.** Beside each check of calls, for a first signature or a fee bump, the holder asks the endpoints for their heads. It signs nothing on a block older than the newest that
`min_endpoints` of them serve. It waits only for an endpoint whose answer could change that number.

A call that falls short is checked again at once, and **the second check must reach the block that the first was told of,** not its own. An unsigned order carries that number through the leader,
which keeps it for `max_check_age` and for that revision only. A leader of the last release drops it, so during an upgrade such an order is simply tried again.

| Option | Verdict |
|---|---|
| Ask for the head, then check | Not built. Two round trips must fit `max_check_age`, so endpoints over 250 ms away could sign nothing. |
| Ask beside the check, and repeat until it is the newest | Not built. On a chain that makes a block in each round trip, it never is. |
| Read at `latest` | Not built. Two endpoints would answer for different blocks. |
| **Ask beside it, and carry the number to one repeat** | Kept |

For stops, a block that is 200 ms overdue is polled for, and polls come every 250 ms while a block is about due. After a silent subscription, the next is not trusted until its first push.

**Tests.** `TestABlockThatASubscriptionMissesIsPolledWhenItIsDue` failed before the fix. `TestNoCallIsSignedOnABlockThatTheEndpointsHaveLeft`, `TestNoFeeBumpIsSignedOnABlockThatTheEndpointsHaveLeft`
and `TestNoCallIsSignedUntilTheEndpointsHaveGivenTheirHeads` came with it, and fail when its one comparison is taken out. Other tests cover the ballot and the leader's part.

On real processes 0 of 20 orders traded, as in the control. With silent subscriptions no order was signed on a stale check, in any run. Their case also demands every stop within 800 ms,
which the first three runs each missed with one stop: 0.9, 1.4 and 2.9 s, on 20 cores with a load average of over 60. I then added the rule for a new subscription. With both subscriptions silent, the slowest stop took
298 ms on Base's model and 347 ms on Ethereum's, and with one silent 116 ms. The machine was also less busy by then, so I cannot say which of the two helped.

**Cost.** One call to each endpoint for each batch: 9.45 calls an order for 8.50, in T1 on the small shape at 500 orders/s. A check that falls short costs a second.
With 250 ms blocks and polled endpoints, 40 orders took this long from submission to signature, one run each:

| Round trip | Median before | After | Slowest before | After |
|---|---|---|---|---|
| 100 ms | 114 ms | 220 ms | 254 ms | 370 ms |
| 300 ms | 314 ms | 653 ms | 454 ms | 1,545 ms |

**Broken again, beside an endpoint with a cached head.** Another independent tester, a model, had one endpoint of two cache its head for 2 s, and 6 of 12 orders traded on a false precondition. With three endpoints none did.
The other's newer block was heard before the signature, and nothing was checked on it.

I tried repeating a check when just one endpoint has a newer block. On real processes 5 and 1 of 12 still traded. My guess is that the repeat went to another executor, which was told only the lower number.
It also took a stop beside a slow endpoint to 838 ms, past the limit of `TestAStopIsSentWithinThreeRoundTripsOfTheSlowerEndpoint`. So it was not kept.

What was kept carries the higher head to the repeat as a second number, which that executor's own head must reach. No second endpoint is waited for at that block, so a lagging one stalls nothing.
It applies where no endpoint is spare, and both are then waited for, as the check does anyway. A block does not count if the other endpoint has it by then and usually shows blocks promptly:
it was made during the check. That keeps the stop within its three round trips. It also leaves a gap of 200 ms: an endpoint that is no later than that is not taken for stale. That gap is narrowed below.

`TestACallIsCheckedOnABlockThatOnlyOneEndpointHas` failed first, and now also gives the repeat to another executor. On real processes, with one head cached for 2 s, 3 of 12 orders traded before. None did in two runs after, nor in the control.
The cost is a second check for some orders beside an endpoint that lags, and another try whenever one of two endpoints fails to give its head.

**The gap of 200 ms.** A block is now excused only if the endpoint that lacked it is, as a rule, the first to show blocks. One that shows them late at all is taken for stale, and the check is repeated.
`TestACallMustPassOnABlockThatOneEndpointGetsALittleLate` failed first, and the stop keeps its three round trips. The tester's first case still passes on real processes. The new one was not run there.
The cost is a second check for a few more orders, where two endpoints take turns at being first.

**A near endpoint that is late and still first.** It may get blocks late and still show them first, because the other's news is longer on its way or is only polled. A block that the distant one got just before the check then looks
exactly like one that was made just after the check began. So no block can be excused, and the excuse is deleted.

Repeating all those checks took a stop to 838 ms above. Instead, a near endpoint that has got a newer block while the distant one was awaited is asked about that block, inside the same check. A pass there counts as reaching the block,
and a failure holds the order. Where that does not fit the check's time, or the endpoint is at its rate limit, the check is repeated as before.

The open test, which failed until now, is `TestACallMustPassOnABlockThatOnlyADistantEndpointHas`. `TestABlockThatIsMadeDuringACheckIsReadInItAndDoesNotRepeatIt` replaces the test of the excuse,
and `TestTwoHonestEndpointsCostTheSlowerOnesRoundTrip` now allows the near one's round trip on top when a block comes. `TestAStopIsSentWithinThreeRoundTripsOfTheSlowerEndpoint` is unchanged, and passes.

On real processes, with one endpoint 150 ms late and the other's replies 280 ms away, 20 of 20 orders traded on a false precondition before, and none after. In the control all 20 were signed, in 293 ms at the median for 289 ms.
The cost is one more round of calls to the near endpoint, for each check during which a block comes. Where that does not fit, more checks are repeated: with round trips of 60 and 330 ms and 250 ms blocks, the median time to a signature rose from 446 to 715 ms.

With both endpoints distant and 250 ms blocks, nearly every check is repeated, as it has been since the first fix. An independent tester, a model, timed stops at 711 to 736 ms with round trips of 200 ms, where the release took 504 to 603 ms.
Behind a quota that also [lowers the rate](bug-107-reverts-beside-a-rate-limit.md).

Blocks that no endpoint shows are [bug 24](bug-24-one-endpoint-believed-alone.md). Among three endpoints, a check need only reach the newest block that two of them serve.
