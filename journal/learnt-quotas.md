# A learnt quota lapses, and endpoints are probed in turn

Three bugs came from how a learnt limit aged. It outlasted the refusals that had shown it ([478](bug-478-refusals-outlast-their-cause.md)). So small ones could not safely be learnt ([477](bug-477-small-quota-never-learnt.md)). And all endpoints outgrew theirs at the same moment ([438](bug-438-signing-stops-behind-a-quota.md)).

## The rules

- A limit *lapses* after 600 ms in which no call was refused and no order waited. It is then only where the next burst begins, and is remembered for ten minutes.
- From there the budget doubles as fast as it is spent, until the provider refuses calls or has taken more than that limit would let it.
- But if orders waited for it while no call was refused, the next burst [levels off there](#a-bursts-first-two-seconds).
- A limit under which refusals never ceased may be a passing trouble. It is tested in that way even in a backlog.
- The lowest limit that is learnt is one call a second. It was 15.
- While one endpoint's budget grows past what was found, the others level off.

## Options

The simulation, with three providers of 300 calls a second, and means of 16 seeds. 3,000 orders come first, 600 more after 5 s, and 600 more after another minute. The first burst's refusals and stops count from its eighth second.

| Rule | First burst, s | Longest stop of signing, s | Calls refused: first burst | Second | Third |
|---|---|---|---|---|---|
| Version 7 | 45.5 | 2.1 | 69,204 | 2,324 | 56,113 |
| Lift the limit whole (0d10287a) | 45.6 | 1.8 | 69,483 | **50,053** | 40,628 |
| Begin at it, and double (kept) | 44.5 | 0.2 | 1,133 | 4,190 | 4,981 |

Lifting whole is simpler, and had 20 times as many calls refused in the next burst as version 7. The kept rule has nearly twice as many there, and far fewer elsewhere.

At first a waiting endpoint levelled off at the flow that was found. But a flow can include the last of the provider's credit: one of 11,375 was found under a quota of 10,000. That endpoint passed its quota while another was probed, and `TestOnlyOneEndpointIsProbedAtATime` failed. Now it levels off at the lower of its last two flows, if they are alike, but not under 90% of the last. The table, and the cost below, were measured before that change.

## Real processes

| Case | Before | After |
|---|---|---|
| Stops signed, of 100, after 20 s in which 65% of requests were refused | 5 and 18 | 100 |
| The same, after a small limit that was lifted | 11 and 100 | 100 |
| Four lines of six stuck calls, at 10 calls a second | Open after 102 s | Cleared in 47 s |

Those runs had a fix of bug 516 too. The code as it stands was run once on the first case and once on the last: 100 stops, and 56 s.

One run of a tester's script with a reorg reported four accepted orders as lost. They were the last four submitted, which is one tick of its load. The script stops the load and lists the orders at once, without waiting for requests in flight, and only then looks at which were accepted. So that is its race, by reading: the run's data was not looked at again. A copy that waits was clean in its one run.

**The cost.** A plain cascade was about 4% slower, in three pairs of runs with two bursts each. It was slower in five bursts of six, and why is not traced. These runs came before the last tuning of the rule.

| Pair | Before, s | After, s |
|---|---|---|
| 1 | 25.5; 21.8 | 27.6; 22.8 |
| 2 | 24.8; 20.8 | 26.1; 22.3 |
| 3 | 26.0; 21.2 | 25.9; 21.5 |

## A burst's first two seconds

In `R1` on Base, 68% of calls were refused in the 2 s after the price move, and 29% with the quotas stated. `refused_at_first` is that share.

**With a stated quota.** A leader that had seen no check took an order to cost two calls and a send. A first check goes to all three endpoints, and cost five times that. It now assumes five calls on each until one has shown otherwise. That left 1.5% refused, in one run.

**With one that was learnt a minute before.** The burst began at the remembered limit, but doubled it every 200 ms on all endpoints at once. The simulation, with three providers of 300 calls a second and two bursts of 1,000 orders, on three to six seeds:

| The second burst | Refused in its first 2 s | Calls refused after that | The rest took, s |
|---|---|---|---|
| Doubles at once | 59 to 70% | 3,500 to 6,800 | 14.7 to 17.0 |
| Levels off for 1.5 s, and then doubles one endpoint at a time | None | 2,200 to 7,200 | 15.2 to 17.2 |
| Starts the slow growth afresh, at 90% of the limit | None | None | 12.8 to 15.3 |
| **Starts it at the limit** | None | 300 to 700 | 12.3 to 13.5 |

The second row meets the target, and only moves the refusals past the time that it measures. The third leaves a quarter of the quota unused in the package's model. On real processes the last had no call refused in the first 2.5 s of a second burst, in one run.

**What it costs.** A limit may have gone since, as after a provider's brown-out during a backlog. For ten minutes a burst of normal orders then needs up to 15 s to double it, where it needed about one. If urgent orders wait, it doubles at once as before, and meets those refusals. A first burst with no stated quota is no better than it was, so `init` and `doctor` ask for one.

**Measured again,** after the changes for [faults at the peak](faults-at-the-peak.md), in one run each on Base. With the quotas stated, `R1` had 0.2% refused at first, and `R2` none. With none stated, `R2` had none.
Two plain bursts of 800, a minute apart, had 88% and none. In the simulation, 12 seeds had none in either case.

**A limit that ends in the midst of a backlog** never lapses, even for urgent orders. An independent tester, a model, lifted one on real processes of a busy machine, and timed a stop behind 3,000 urgent orders. Each figure is of one run.

| The limit ended | The stop waited |
|---|---|
| There was none | 1.9 s |
| 150 calls a second, after the backlog had drained | 1.9 and 2.4 s |
| The same, but probably with an earlier backlog still waiting | 28 s |
| After it had drained, and with normal orders in place of urgent ones | 37 s |
| 30 calls a second, 15 s into the burst | 36 s |

That is the slow growth at work. Nothing but a probe tells such a limit from a true one, and each probe of a true one stops signing for a moment. It was left as it is, and the manual now says so.

## The model's rig changed

In the package's own model, a lane said that it was held back whenever it checked no order, even with room and nothing to do. So no limit could ever lapse there. It now says so only when it has no room, as the real endpoints do. No test's limit changed.

## What it left

Bug [571](bug-571-lines-at-ten-calls-a-second.md), which is fixed.
