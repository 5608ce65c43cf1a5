# Bug 107: beside a rate limit, reverting orders starved sound ones

**Found** by an independent tester, a model.

**How it showed.** There were 16 addresses, and endpoints that allow 1,000 calls a second. With 25 orders a second that revert in simulation, sound orders waited from 10 s to over 15 s, and the queue grew.
With 2 addresses, or 12 such orders a second, they waited about 125 ms. The release has the fault too, but later: 155 ms at 25 a second, and 9 s at 45. Which change lowered that threshold is not known.

**Cause.** A lane simulated each revert from every address, 64 orders at a time, twice over, and nothing kept that to a share of the quota. Meanwhile each such order was checked again every second,
ahead of younger ones, and each check could ask another lane for the same cross-check.

**Fix.** Behind a limit, cross-checks go one at a time in small parts, at a rate that halves at each refusal. A revert is not asked for again without its price if the sender's balance pays for any gas.
The leader puts off the next check of an order that awaits its cross-check while such orders are many, or while other orders queue.

**What was not enough.** With only the rate for cross-checks, which came with [bug 108](bug-108-checks-that-use-up-a-quota.md), a sound order was still unsigned after 5 s. The repeated checks alone filled the quota.

**Tests.** `TestRevertsThatAwaitTheirCrossCheckDoNotStarveOtherOrders` fails without the leader's part. `TestConfirmationsOfFailuresLeaveRoomForChecks` and `TestSimulationsThatConfirmGoInPartsBehindALimit` came with the rest.
They replace the test on processes that pinned the bug, whose limit of 5 s needs a quiet machine.

**On real processes.** That test, with 50 reverting orders a second for 20 s, failed before and passes. The sound orders waited 33 ms at the median, and 824 ms at most. The last of the 1,000 reverts had failed 62 s after the load ended.

**Broken again, on a small quota.** Another independent tester, a model, sent one burst of 100 reverts beside a few sound orders a second, with 16 addresses. Sound orders waited several times as long as in the release.
With checks of one order each, the 16 rechecks that the leader let through were always ahead of them. Each part of a cross-check also read every address's balance again.

Now an order that has reverted gives way whenever its lane has little room and others are ready, and its rechecks thin out with its age. Cross-checks pause after a check that did not fit, and a balance is read once for a block.
`TestABurstOfRevertsIsCheckedOnlyOnceAheadOfASoundOrder` fails without the leader's part. With the tester's script and 30 s of load, on busy cores:

| Calls a second | Sound orders' median wait, first fix | Now | The release, two runs |
|---|---|---|---|
| 100 | 9.1 s | 0.8 s | 0.6 and 2.2 s |
| 60 | 48 s | 19 s | 49 and 51 s |

The tester measured 8.8 s for the release at 60, on other cores. What is left is the first check of each revert, which takes three calls where the release took about one.
At 100, the last revert ended after 57 s, and in the release after about 20 to 30 s, since it tried only one other address where others had passed.

The first case passes again with this: no sound order waited over 0.9 s, and the last revert had failed 30 s after the load.

**A fault in that repair.** A third tester, a model, let five urgent orders that live 12 s revert for 0.6 s, behind 100 calls a second. They gave way to normal ones, and all expired.
An order that is urgent, or has under 15 s to live, now does not give way while it may be sound. `TestAnUrgentOrShortLivedOrderThatHasRevertedOnceDoesNotGiveWay` failed first. On real processes they were signed in about a second, as in the control.
So a burst of such reverts can again delay others, which was not measured. The same tester saw about 25 orders a second get through that quota, where the release kept up with 40.

**Cost.** Behind a limit, reverting orders end late. While over 16 orders wait for a check, one whose failure is unconfirmed is checked again up to 30 s later, and in a queue up to a minute later.
While lanes have little room, any other order that has reverted once lets others pass for up to 15 s.

**Still open.** A test showed the slow ends against a model of the quota, until version 6 replaced that model. Two open tests count the calls behind the sound orders' wait, and behind the lower rate.

**Why the rest is a cost of other fixes.** I counted the calls at 40 orders a second behind 100 calls a second on each of two endpoints, on real processes, one run each.

| Orders | Signed a second | Simulations a second, on both endpoints |
|---|---|---|
| Without `gas_limit` | 21 | 143 |
| With `gas_limit` | 40 | 97 |
| Without, in the release | 40 | 126 |

An order without `gas_limit` takes an estimate and two runs of its own on each endpoint, since [shared ones](bug-34-gas-limit-too-low.md) confirmed orders with no trade. With half a send, 100 calls carry under 29 of those.
A revert takes a plain call from each address, since [bundles](bug-28-bundles.md) changed verdicts and a contract may serve only one address. A hundred take 1,600 calls, which is 27 s of the 60 that are spare, before any canary.
So neither figure of the release can be had without giving up one of those fixes.

**Where the calls go.** A gateway counted one endpoint's calls a second, at 40 orders a second behind a quota of 100. Version 5 signed 18 a second, and the release 40.

| Calls | Version 5 | The release | They buy |
|---|---|---|---|
| Estimates | 21 | 41 | The check itself |
| Runs | 41 | 17 | A limit that hides no trade |
| Sends | 11 | 18 | |
| Heads | 5 | 0 | A check of the newest block |
| Balances | 4 | 0 | No revert for want of funds |
| Canaries | 6 | 12 | |
| Following | 12 | 14 | |

The only calls that buy nothing are the runs of a call that reverts.

**Leaving those out did not help.** In commit 54d4a88c, runs waited for their estimate while a rationed endpoint's estimates mostly reverted. These are the sound orders' median waits behind a burst of 100 reverts, on busy cores:

| Calls a second | Without it | With it | The release |
|---|---|---|---|
| 100 | 0.8, 1.3 and 1.7 s | 0.2 and 2.7 s | 0.4 s |
| 60 | 7, 27 and 35 s | 27 and 27 s | 3.5 s |

It saved up to half of the runs, and more estimates took their place. It also seems to have made lanes doubt `eth_simulateV1`, since estimates began to stand in. So it was taken out.

**No test on processes has returned.** I tried one that needs no clock: sound orders must confirm before most of 400 reverts have ended, behind 400 calls a second. The code from before the first fix passed that too, once, in 138 s,
and timed out once. Today's took 14 to 42 s. Only time tells them apart, so the test would be slow and need a quiet machine.

## What is left

Each is worse than the release, and was chosen over the wrong answers of bugs 27, 28 and 34.

- **Fewer orders without `gas_limit` get through.** *No fix is possible* while each has its own two runs on two endpoints: 40 orders take 120 calls.
- **Reverting orders end slowly.** *No fix is possible* while a contract may serve only one address: each takes a call from every address.
- **A burst of reverts holds sound orders** on a very small quota. *Tried and failed*, in commit 54d4a88c.

- **Distant endpoints cost more, also with `gas_limit`.** An independent tester, a model, added a round trip of 100 ms to a quota of 100, with 250 ms blocks. About 25 orders got through in a second, and 15 to 25 with a precondition,
  where the release signed 40. Up to half of those that lived 10 s expired, and `status` did not warn. The likely cause, from reading, is that a check which falls short of a new block is [repeated whole](bug-27-stale-head.md).
  *Fixed in version 6:* a check [waits for a block that is due](calls-of-a-cascade.md). The open test could not see when a lane begins its checks, so `TestChecksBesideDistantEndpointsAreMadeOnce` counts the repeats in a lane. They remain where the wait would not fit in `max_check_age`.

**In version 6,** [the budget](one-budget.md) replaced the pace of confirmations and its test. They are now sweeps, which get what checks leave, and failing orders get a quarter of the checks. What an order costs in calls is unchanged. The rates above were not measured again.

## A figure, and no longer a known issue

**Nothing was made faster.** Both expected failures counted the calls of a first check, which is a matter of speed. The count now stands [in the manual](../docs/chains.md#how-many-orders-a-quota-carries), and `TestAnOrderWithoutAGasLimitTakesThreeCallsOfAnEndpoint` keeps it true.
As for who waits for whom, a burst of reverts makes way for other kinds of order, and since [bug 194](bug-194-sound-order-in-a-failing-burst.md) for other tags of its own kind.
