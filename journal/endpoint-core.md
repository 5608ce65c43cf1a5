# One core judges the endpoints

**Problem.** At 61c641e a read waited a fixed 200 ms for a second answer. So a wrong endpoint fired every stop whenever the honest one was 250 ms
further away, or two blocks behind. A flaw, such as receipts that do not add up, was counted before the votes, and under Amsterdam that
condemned two honest endpoints. The rules lay in three request loops and ten flags that mixed freely. The simulation ran none of them: its own
copy let a liar speak only when an honest node answered too, which hid the first fault.

Each has a test that fails at 61c641e, which we ran there:

| Test | At 61c641e |
|---|---|
| `TestAWrongEndpointFiresNoStopBesideASlowOne` | The stops fired, both beside a slow endpoint and beside a lagging one. |
| `TestBlocksThatOnlyAStagingForkHasDecideNothing` | The fork's price was confirmed after 10 s. |
| `TestUnderAmsterdamASumOfGasDoesNotFavourAWrongReceipt` | A false "reverted" was agreed, on real go-ethereum. |
| `TestTwoEndpointsWithANewHeaderFieldOutvoteOneWithout` | Both upgraded endpoints were judged wrong. |
| `TestAnEstimateThatOneClientRevertsIsSettledByACall` | The order was never decided. |
| `TestEachSpotCheckHasItsOwnClock`, in its form for that code | Accounts were compared 0 times in ten minutes, and not 30. |

**What we built.** Package `endpoint` has four states (sound, late, silent, wrong) and one `Request`, whose `Step` says whom to ask and when to stop.
`ethrpc` and the simulation each carry its requests, and decide nothing. The liar in the simulation now always lies. A lie that passes is excused only if the
simulation knows that it made the honest node fail, and the scenarios with one fault allow no excuse.

It is not smaller. The product's code for this went from 4,472 lines to about 5,700, of which 2,750 are pure. Budgets, routing by progress, reads at
two blocks and learnt limits are new.

## What is usual

An endpoint is late when it is 200 ms over its usual time. That estimate must learn a step quickly, and must not learn from a hang.

| Estimate | Why not |
|---|---|
| A moving average, as the hedge policy has | It takes about 15 samples to learn that an endpoint is 250 ms further away, and the liar is believed meanwhile. |
| The longest recent time | One pause of 5 s makes the next hang cost 5 s. |
| **The second longest of eight, leaving out overlapping samples** | Chosen. A step takes two samples, and a pause is one sample however many requests it held. |

These were reasoned, and only the last was built. A heavy batch is slow everywhere, so the first answer's excess over its own usual time is added to the others' allowance.

An idle executor polls once a minute, so its estimate could be stale when an order comes. We meant to use WebSocket pings, but a gateway may answer
those itself, and the simulator does not delay them. Pushed heads are free too: one that comes 100 ms later than usual causes a poll, and a poll that surprises causes a second.

## An endpoint that is behind

| Option | For | Against |
|---|---|---|
| Wait for it to get the block | Simple | With heads 400 ms apart, no check fits in 500 ms. |
| Take the newest block that two have as the head | Invented blocks never become the head. | Lanes and the scheduler would see old blocks, take their sends for passed over, and bump them. |
| **Keep the newest head, and compare at the slower one's** | Nothing else changes. | A check reads conditions three times while they differ. |

Only the last was built. A check must pass at both blocks, so the newest can veto. A far endpoint usually has a block before its news of it arrives,
so it is asked at once, which saves half a round trip.

A head is late only by the endpoint's own cadence. Measured against the other's height, a liar that claimed a lead would have made the honest one late.
A forger can still use a block that the chain itself is late with. That looks the same as a frozen endpoint, and the docs say so.

From the block to the send, on real processes, with endpoints 20 and 250 ms away. Five stops each, at a load average of 40 on 32 cores, so the figures are rough:

| | 61c641e | Now | Now, in simulated time |
|---|---|---|---|
| Both answer | 136 to 186 ms, on one endpoint's word | 552 to 781 ms; the bound is 800 | 626 ms |
| The slow one hangs | 137 to 204 ms | 309 to 543 ms | 363 ms |
| The quick one hangs | 1.7 to 3.1 s | 1.06 to 1.27 s, nearly all of it the slow one's round trips | 1.01 s |

With one of two endpoints on loopback killed, paused or cut off at 1,000 orders/s, the longest waits were 55, 243 and 224 ms.

## Flaws

A flaw now breaks a tie only once every endpoint that is expected has voted. Without that last condition, the order of arrival decided: the first honest answer was condemned
before the second came. A hash or a sum counts only if that same endpoint has passed it on headers with the same fields. History from any endpoint would let
a liar teach us a rule that the chain does not keep. Under Amsterdam some blocks add up and others do not, so there the sum is never used.

## Rate limits

C6 sends a cascade through two providers with weighted quotas. The figure is the share of the ideal sender's rate. Each is one run on a busy machine.

| Design | Commit | Base, 1,500 orders | Base, 4,000 | Arbitrum, 1,500 |
|---|---|---|---|---|
| One rate for all calls. Sends spend it first, and reads queue. | 6192fb4 | 0.41 and 0.71, with 42 and 34 lease moves | In a full cascade, 444 orders were lost | 0.44, in a full cascade |
| A rate for sends and one for checks. The follower is not rationed, and a send takes what is there and returns. | not kept | 0.80 and 0.86, with none | | 0.51 |
| **The same, growing faster the longer nothing is refused, and no lane starved** | 7ab73bd | 0.92 | 0.80, none lost | 0.46 and 0.54 |

The first design was our wrong guess. A send weighs ten reads and a block's receipts twenty, so a rate in calls swung with the mix. The follower queued behind sends,
executors looked unfit, and a send that waited its turn was repeated by its lane.

**The target of 0.9 was missed** except in the short run, until [later changes](spending-calls.md). The quota is nearly all used, but lanes sign more than they can send, and each waiting lane
checks its calls again every second. On Arbitrum the follower's receipts also take a fifth of the quota, which the ideal does not pay.

A batch limit is learnt by halving whatever is refused whole. One passing fault would then teach a limit of 1, so a limit lasts 1 s at first, then 8 s, then a minute.

## Sends

Replies say nothing, since an endpoint that swallows a transaction acknowledges it. The lane's own repeat of a nonce is the evidence: it goes to another endpoint, and the address
stays there. The first is blamed only if the nonce is then mined.

On Arbitrum a batch is sequenced one block after another, so each send is now its own request. C1 there took 176 s at 61c641e. It takes 27.0 s, as the ideal does, with both forms of the sequencer.
That figure includes the scheduler and the new lanes.

## Calls

Canaries went with every batch, and to every endpoint each 10 s. We first cut them to one read in 2 s while a second endpoint was compared. That was wrong: a read may also hold
simulations that are not compared, and [a false one passed](simulating-full-chains.md#the-last-sweep). They go with every batch again, inside a [bundle](bundled-checks.md), where they cost no call. Three builds ran T1 side by side at 1,000 orders/s, three times, so that they shared the machine's noise:

| | Calls an order | Executors' cores | p99 in ms |
|---|---|---|---|
| Before the core | 3.33 to 3.47 | 1.09, 0.81, 0.72 | 53, 168, 242 |
| With the core | 3.29 to 3.45 | 1.10, 0.81, 0.70 | 41, 160, 225 |
| With fewer canaries, and other changes of that hour | 3.00 to 3.15 | 1.09, 0.81, 0.71 | 56, 122, 244 |

The load average rose to 98 meanwhile, so only the comparison means anything.

Idle on the Base model with 24 executors, the busier endpoint gets 3.9 calls a second over the first 24 s, and **the target of 2 was missed** [then](spending-calls.md#idle). One burst of about 100 polls just after
the start, which we did not trace, is in that figure. After it each endpoint gets about 2.4 a second, which appear to be the follower's, and no canary of the executors' own.

## What the simulation found in the core

- A poll that was lost in a partition held back the next for 10 s. Polls now overlap, since one may be lost or only slow.
- One hung request for blocks made an honest endpoint silent, and a fork's final block was believed. What needs two is now asked again every 3 s.
- A test at an endpoint's own head could meet a reorg, and made it late. That now takes two in a row.
