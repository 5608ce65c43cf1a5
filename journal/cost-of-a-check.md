# The cost of a check, and of an idle executor

**The problem.** At 3,000 orders/s, T1 took 4.5 to 5.1 cores, where the target is 3. Executors had 1.8 to 2.0 of those, and signers 0.45. A batch of seven orders took five HTTP requests, or seven with three endpoints.

**The result.** Executors take about a tenth less, and signers a sixth less. **T1's targets are still missed,** and the [last section](#the-misses) says by how much and why.

Runs lasted 8 s on a machine of 32 cores that ran nothing else, and every audit passed. Its host was shared, and equal runs differ by a tenth, in all roles alike. So a change's gain is taken from the role's cores over the stores', which none of these changes touches.

## What each change gained by itself

One run each, against two without it. Gains under 3% are within the noise.

| Change | Gain |
|---|---|
| A check's own requests ask for the head's number | Requests fell from 1.04 an order to 0.66, and the executors' cores by 9%. |
| A busy executor's small checks go to two endpoints | With three endpoints, calls fell from 13.9 an order to 10.4, at 500 orders/s on the small shape. T1 has only two. |
| A signer runs on one thread while that is plenty | The signers' cores fell by 20%. |
| A request's goroutine grows its stack once | Copying stacks fell from 5.4% of an executor's profile to 1.7%. Cores fell by 2.5%. |
| Answers are not counted again if every endpoint was heard | 1.7% of the profile. With the row above it gave 4.5%, in a pair of runs side by side. |
| Frequent ticks come from a kernel timer | Idle executors fell from 0.38 cores to 0.33, and from 0.35 to 0.31 side by side on a busy machine. |
| A batch of carriers does not bring back every thread | Not shown. Waking threads was 5% of guarded executors' profile, and the timed pair met a crowded host. |

All together, three runs each in turn. Both sides have the same load generator and simulator. The later build also has an hour of changes to the stores.

| | f3cbf1b6 | 7387fb57 | Target |
|---|---|---|---|
| T1, p99 in ms | 22.1, 22.5, 37.9 | 22.2, 24.5, 28.4 | 15 |
| Cores | 4.53, 4.56, 6.26 | 4.36, 4.55, 4.72 | 3 |
| Of them, executors | 1.79, 1.79, 2.56 | 1.61, 1.70, 1.72 | |
| Signers | 0.42, 0.42, 0.52 | 0.34, 0.36, 0.37 | |
| Stores | 2.32, 2.35, 3.17 | 2.40, 2.49, 2.63 | |
| Calls an order | 8.5 | 8.6 | 7 |
| T2, all ready in ms | 442, 534, 657 | 326, 365, 409 | 400 |
| Idle, cores | 0.67, 0.71, 0.79 | 0.54, 0.57, 0.67 | 0.5 |

## Heights

A check must reach [the block that the endpoints serve as it begins](bug-27-stale-head.md). Asking for that took a request to each endpoint, whose reply held every transaction's hash.
A busy executor now puts that question first in the check's own requests, and the same ballot counts the heads' numbers, their *heights*. If they do not settle it, the heads are asked for afterwards.
That costs a round trip, so heights are used only where all endpoints push heads and a round trip is under an eighth of `max_check_age`. Heads are still asked for once a second, which times the endpoints.
They are not used with four endpoints, or with several and a `min_endpoints` of 1, since those that a check does not wait for could then make a quorum.

### First built with `eth_blockNumber`

The figures above and below are of that build (7387fb57), which also saved the hashes.

I first trusted a height until one was below a block that its endpoint had pushed. Then I tried it on real processes under load, with about 75 orders in each row, each submitted just after its precondition had turned false.

| Both subscriptions | `eth_blockNumber` | Signed wrongly, in three runs |
|---|---|---|
| Prompt, 120 ms late, or silent | True | 0 |
| 120 ms late | One gateway forbids it, or caches it for 1 s | 0 |
| 120 ms late | Both begin to cache it at the same moment | 1, 1, 0 |

The last row is two endpoints that are wrong alike. But two that always cache would have got a new chance after each minute of doubt. So an endpoint's heights now count only once they have kept up with three new blocks, and the second and third runs had that rule.
With both caching throughout, for 250 s side by side, 2 of 4,495 orders were signed wrongly without it, and none of 4,519 with it. It cannot help when both change at once. Over a run of 8 s it raised requests from 0.66 an order to 0.72, and calls by 0.1.

| Option | Verdict |
|---|---|
| `eth_blockNumber`, with that trial | Removed, for the reason below |
| **The whole head inside the check's request** (61e7bfc1) | Kept. It saves the requests, but keeps the hashes, which were 12 KB an order. Its gain by itself has not been timed. |
| Ask for the next block by number, which is mostly null | Not built. Some gateways retry an empty result, and hold the whole batch meanwhile. |

### An independent test

An independent tester, a model, found that one gateway is enough. A gateway may answer `eth_blockNumber` from the feed that its subscriptions use. While that is prompt it passes any trial, and when it is late its heights still match its pushes.
But a late feed is the very case that the question is asked for. In these runs pushes turned late after 3 s, and each order was submitted just after its precondition had turned false.

| Orders that traded wrongly | f3cbf1b6 | With `eth_blockNumber` | With the head |
|---|---|---|---|
| Three endpoints: one such gateway, one honest node 150 ms behind, and a sound one | 0 of 40 | 2 of 39 | 0 of 76 |
| The first two of those | 0 of 14 | 6 of 14 | 0 of 28 |
| Two such gateways, whose feeds are late or stop | 0 of 52 | 5 of 53 | 0 of 51 |

In the first row two endpoints served the block, and only one gave a wrong number. That is inside the fault model. With the ballot's own question, the trial and the changelog's warning against caches could go.

It also tried a lying endpoint beside one that hangs, a load balancer among three endpoints, and a reorg to a longer chain, and no order was signed wrongly. With a balancer's lagging node and the only other endpoint both behind, a third were in either build, which is a [stated limit](../docs/guarantees.md#what-no-sender-can-do).
Paused signers and leaders, a throttling KMS, a burst on two cores, nodes built with `-race` or without cgo, a restore, a rollback and an upgrade from the release kept the five promises. It did not try a reorg of the same height, and only compiled for macOS.

## What lost

| Tried | Result |
|---|---|
| HTTP on the caller's goroutine (6ff7369d) | Executors −4%. An earlier prototype had shown 10 to 13%, with more requests. It would need TLS, proxies, gzip and retries of our own. |
| A heap slack of 4 MiB in place of 48, to stay in the cache | Nothing |
| No pulse to notice a pause | Executors −5% in T1. It is a safeguard, so it got the kernel's timer instead. |
| That timer for Raft's ticks | Nothing: 0.36 idle cores against 0.37 |
| Batches 1 ms apart in place of 4 | 8.0 cores, and the same median |
| Batches 8 ms apart | 4.5 cores for 5.1 and 7.9 calls, and a p99 of 33 ms for 27 |
| Stores on two threads | Their cores −6%, and a p99 of 32 ms for 27. Idle on one thread, they took 0.31 for 0.37. |

Stores on one thread under load, entries 4 ms apart and a shorter wait for a block were timed while the host was crowded, and those runs say nothing.

## The misses

| Target | Now | Floor | Cause |
|---|---|---|---|
| T1's p99, 15 ms | 22 to 28 | About 12 on this disk | Being accepted, which is one commit, takes 6 ms at the median and 11 to 22 at p99. The generator's own lateness is 2.5 to 4.6 of that. A signature needs a second commit. |
| 3 cores | 4.4 to 4.7 | 0.9, [reasoned](roofline.md) | The stores alone take 2.5. An executor's order costs 125 µs in requests of 100 (profiled on a busier machine), and 550 in T1, where each is a request of its own and wakes one of 24 idle processes. The profile is flat: system calls 20%, the scheduler 11%, allocation 11%. |
| 7 calls | 8.6 | 7, less shared reads | Two conditions and a simulation on two endpoints, and a send, are already 7. By arithmetic, a batch of seven adds 0.7 for canaries, heights and the pending nonce, and the tenth that has no gas limit 0.7. Batches of 33 took 7.2. |
| 50 ms away, p99 100 ms | 161, from 181; 0.7% checked twice | About 135 | The median is 91. For one round trip in each block, no check on the known head can be shown to be current, so a fifth of the orders wait up to 50 ms more. Only reading at `latest` avoids that, and then two endpoints may answer for different blocks. |
| T2, under 5% checked twice | 6 to 8% of all orders in the run | | In a trace, no first check of the burst met a newer block. The count is that of fee bumps, 1,356 to 1,698, which came after the burst was sent. Why they were needed was not traced. |
| A stop in 125 ms | About 171, not timed again | 150 for three round trips | Not built, for [the reasons already given](trigger-sweep.md#a-stop-in-125-ms-not-built): it would take a standing check of a resting order in every block, and help only the nearest. |

In one traced run, 6,000 slices that fell due at once were all ready in 261 ms, where the target is 300. All were handed out within 30 ms, and most of the rest was the wait for their checks.
That needs free cores. On a crowded host, at ab993f2e, three runs took 913, 1,352 and 1,606 ms, with 21 to 25% of all orders checked twice. There f3cbf1b6 took 750 and 1,234 ms, and its third run could not be made.
In the same crowded runs, the p99 with endpoints 50 ms away was 179 to 192 ms, and guarded T1 took 4.7 to 5.0 cores. Guarded T1's only quiet run, before these changes, took 3.75, where the target is 2.
