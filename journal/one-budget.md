# One budget for each endpoint

This closes bugs 52, 140, 141, 151, 155, 158 and 161, and part of 107. Models found them all. The figures are single runs on a machine that other work shared.

## The problem

Each executor learnt a provider's quota for itself, as three rates with floors of their own, and following was not rationed at all. That worked for three executors. With 24, the floors alone
passed the quota, and the follower's 500-unit calls lost every race against 26-unit ones.

The case: 24 executors, three providers of 10,000 units a second at 30, 70 and 150 ms, 5,000 stops that fire at once, and then an urgent stop every 7 s.

| | Version 5 | One budget |
|---|---|---|
| Longest wait of an urgent stop | 64.8 s | 1.0 s |
| Stops that missed a dip of 10 s | 6 of 7 | 0 of 7 |
| The follower's longest lag, in blocks of 2 s | 17 | 1 |
| Orders sent in a second | 25 | about 23 |

The budget moves calls to where they matter, and adds none, so the cascade itself is no faster. With 200 ms blocks, following takes 3,000 of each endpoint's 10,000 units. Urgent stops then still went within 1.1 s, and about 17 orders a second.

## The rule

Executors report what got through and what was refused with each heartbeat, and a leader answers with a rate for each kind of work. It gives each kind its floor, then the rest in order, and shares a kind equally among those who are held back.

- **A check never waits halfway.** It is of use only within `max_check_age`. So a lane asks for orders only when it has credit, and its calls then go at once, into debt if need be. Following and sweeps wait at each request instead.
- **Any leader can divide it.** Every shard's leader hears every executor, and executors listen to the first that answers. Nothing is stored, so there is no new format, and an executor with no answer runs the same code on its own report.
- **Only a rate limit's own words or status cut it.** Any error that two polls got in a row used to be learnt as one, so "method not supported" was reported as a rate limit (bugs 52 and 164). A provider with wording that is not listed now just looks unreliable.

I considered two other designs on paper. Dividing a configured quota evenly wastes it, since 8 of 24 executors hold no lane and one follows the chain. Leaving each executor to back off for itself, by priority, keeps the floors that add up.

## Learning the limit

I tried these in a model of 24 executors before a token bucket of 10,000 units, which is now `quota_test.go`, and on processes. The losers were small changes to one file, and were not committed.

| Design | Through | Refused | What went wrong |
|---|---|---|---|
| Halve the rate for a second to prove the limit. Double it each second until a second measurement agrees. | 8,400 | 600 | Sends trail their checks by a second, so on processes the proof often failed. Each failure halved it again, down to 616. Doubling then overshot twentyfold. |
| The same, failing a proof on any refusal | 6,300 | 2,200 | Worse |
| Take the flow between the first and last refusal, then cut by the refused share | 7,800 | 2,900 | Lanes moved in step, as below. |
| The same, with smaller gatherings, and repeats not counted | 9,800 | 700 | Kept |
| A configured limit | 9,990 | 0 | |

**My wrong guess was that the estimator was at fault.** A lane in a backlog saves credit before it checks, since a batch has a fixed cost. I let each save a tenth of the limit. Sixteen lanes then held nearly two seconds of the quota, and spent it
together, whatever the estimate was. The cure was that all lanes together hold no more than a second's worth. Counting each repeat of a refused call had also made the refused share look several times too high.

A later cut takes a fifth at most. One large request once made it take 47%, which left checks almost nothing for 4 s. Over 24 seeds of the simulation, that bound raised the worst rate from 39 orders a second to 46.

Refusals that five cuts do not end are borne for a minute. With a tenth, a fifth and half of all requests refused at random, the model gets 95%, 95% and 91% of what it would with no budget at all. That was not run on processes. There, stray errors in other words, on one request in 50, left 200 orders a second undisturbed.

**What it costs.** With no quota configured, the budget grows until it is refused again, about every 15 s in a backlog. For those two seconds the follower competes with checks: it fell 8 blocks of 200 ms behind. Under a leader of version 5, each executor
learns alone, and in the model twice as much is refused as gets through. Each heartbeat gets one more small answer.

## Failing orders

3,000 stops that revert in simulation fire again as soon as they rest, and are always the oldest. Behind 500 calls a second, 169 of 219 sound orders expired. Now none does, and they are sent within 0.3 s.

An order is failing if two checks gave no verdict, a failure awaits confirming, or it is a stop that has failed and fired again. When checks are scarce it leaves its line. One comes back for every three other orders that are checked, and two
for each that goes through, so an outage's backlog soon returns. That replaced three kinds of rationed nap. Two tests counted sleepers to show that a mended cause frees its orders. They now require that only a lack of room holds any.

A burst's first checks still go in order of age, since nothing shows which will fail. That is what is left of [bug 29](bug-29-base-fee-of-conditions.md).

For [bug 141](bug-141-late-by-chance.md), a check asks a slow endpoint once more. And once an order that was late alone has gone through, lateness is known to come by chance, and for 10 s no order is quarantined before its eleventh late try.

## The time to drain

It counted only gas. I did not derive it from the budget, since a shortage of processors (bug 161) or of signatures would need a formula each. The scheduler instead measures how many orders are signed during the time in which gas would have let more go. In the
simulation, the time promised 20 s into a cascade behind quotas is within a half of the time taken. At 8 s it was up to 2.5 times too long over 24 seeds, since finding the limits is slow. The test first required a half there too, which only some seeds met. For the first half second of a backlog, only gas is counted. After 3 s with nothing signed, no time is given.

## What went

The three rates, the trial of stray refusals, the window of checks, the pace of confirmations, the reservations of sends and the learnt wordings. The cache of receipts stayed, since it saves the dearest call.
About 550 lines went, and about 1,150 came, since nothing divided a quota among executors before. The review had hoped to save 400.

In the simulation, `TestACascadeBehindQuotasStarvesNoKindOfWork` holds the invariant. With the limit switched off, its urgent stop waits 10.6 s in place of under 2.

## What a tester found

An independent tester, a model, ran the rule on real processes, on the model of Base with 200 ms blocks. The figures are single runs on four shared cores. Before these fixes, the cases of bugs 152, 155, 156, 158 and 160 passed unchanged, and no order was lost or doubled.

| Case | Version 5 | One budget, at first | Mended |
|---|---|---|---|
| No quota, but one request in 50 gets a 429. Slowest of a burst of 1,500. | Not run | 20 s | 2.6 s |
| The same, with one in ten | 3.1 s | 7.6 s | 1.0 s |
| Half of the requests get a 429 for 2.5 s, and the burst comes just after | 8.8 s | 28 s | 8.3 s |
| Three quotas fall to a tenth for 45 s of a cascade. Longest wait of an urgent stop. | Not run | 57 s, with two shards | 15 s, with one |

- **Configured weights were ignored,** but for `eth_call` and `other`. The file's keys are read in lower case, and were looked up in mixed case. With the manual's own example a block's receipts counted 20 in place of 500,
  so checks took the quota, and the follower fell behind without end. Its test had named only `eth_call`.
- **Stray refusals were learnt as a limit, and renewed it.** A quiet cluster makes few calls, so one refused read of receipts was a sixth of a second's units. The model had only tried strays under an endless backlog.
  A refusal now counts only from the second in a row, which a provider with no credit gives and a stray seldom does.
- **A passing trouble was kept as long as a true limit.** A limit is now on trial if it is little more than what usually got through, and no earlier measurement agrees. It then grows thirteenfold in 10 s.
  Putting every first measurement on trial lost: over 16 seeds of the simulated cascade, refusals rose from 91 a second to 137, and orders fell from 51 to 47. With the condition they are 98 and 50.
- **A fall during an episode used up its five cuts,** and so was borne as random. A window in which most is refused now measures anew. No cut goes under what has got through since the first, since a provider that saves up little refuses bursts at any rate.
- **A follower that was behind read nothing at all.** It asked for 16 blocks at once, which took its budget half a minute, and was replaced before they came. It now asks for a second's worth while it is that far behind.
  Doing so near the head too was wrong: the follower then stayed a few blocks short for a minute, and nothing became final by depth.
- **A failing order that passed lost its turn.** On a fast chain a pass must often be repeated within `max_check_age`, and the order went to the back of the failing ones in between. It now keeps its turn, and a lane's second check waits for no credit.
  A check that has waited for credit also polls first, where no subscription brings heads. Nearly every first check had been made on a stale head. These showed as a test on anvil behind 100 calls a second, which left a stop queued for two minutes.
  It now takes 66 to 107 s in all, over eight runs with go-ethereum's, where it took 56 s before the budget. A check there takes most of what the provider saves up.

**What remains.** With two shards, as in that table's 57 s, a quota of a fifth of what following needs still signs nothing, since each shard waits to learn the other's transactions. `status` says so. A confirmed limit takes about 25 s to grow tenfold once the quota is back.
3,000 urgent stops that all revert hold normal orders until each has had its first check, which took 45 s behind 500 calls a second.

With weights that work, a configured quota kept two shards' followers within 5 blocks and urgent stops within 1.2 s, through slow tails and a leader's death. New executors under a leader of version 5, and old ones under a new leader, lost nothing.
Not tried: the benchmarks R1 and R4, starved processors, and two URLs of one public host on real processes.

The tester read the changed tests. Those that count sleepers are as strict as the rule allows. Three tests of routes and batches had been deleted with the old budget although their subjects stayed, and are back.
