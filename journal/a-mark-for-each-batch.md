# A mark for each batch

**The problem.** `R4` on Base took 17.6 to 21.1 s, and lanes stood idle for [the window on gas](pacing-carriers.md) for over half of that. With lanes in three regions it stayed shut for good ([bug 1080](bug-1080-distance-taken-for-a-queue.md)).

**The result.** `R4` takes 17.1 to 18.6 s, `R2` 12.5 to 12.9 s, and `R9` 15.6 to 16.2 s. Away from the start and the faults, 97 to 99% of the providers' gas goes to checks. **`R4` still misses 14 s, and no window can meet that:** see [the limits](#the-limits).

## What a log showed

Every batch, every try of a check and every provider's queue was logged, on five cores of a shared and busy machine.

| Seen | Cause | Change |
|---|---|---|
| For 2 s after the election, two providers ran at half their pace. | Single urgent orders set the least time, so a full carrier behind the far provider was nearly at the mark with no queue. The window grew by a tenth in a round, and each check that hung at the weak provider halved it. | Lanes report how long a check ran beyond its round trip. Each batch has a mark of its own. |
| | The window found the providers' pace only by trying. | Providers run at least as much in all as they do for one batch. Up to that speed times the mark, the window doubles. |
| It swung between 125M and 230M every 2 s, with two late checks at each top. | A provider hides the first 100 ms of a queue. The least time also crept up with the queue. | It grows half as fast once a batch has passed its mark. The least time follows what batches take unqueued. |
| Up to four late checks, a second after the election | A new leader sifts every blocked stop: 130M gas at one provider, which no window counted. | Those sifts take up to half of the window. |
| Checks ran three or four times while one provider had a queue. | A slow leader was hedged at the endpoint that had seconded, only for a canary. A third was asked after 250 ms, too late to be signed. | A heavy check has no hedge, and its third try has the canary. The third is asked when the second is overdue, and only if it can be in time. |
| A provider that was often slow was still dealt carriers. | Only credit kept one out of the deal. | It is left out. |
| Urgent batches took turns in the deal, and brought little gas. | | One of under half a carrier takes none, and goes to the quickest two. |

The mark is the later of two. One is as before, half-way between the least time and `max_check_age`. The other is the batch's own unqueued time and a quarter of what that leaves. Its queue is what it ran beyond the best recent speed.
A lane of version 8 reports nothing, and gets the first.

## What was gained

The p99 in seconds on a quiet machine of 32 cores, with six runs side by side on five cores each. The builds ran in turn, on new seeds. Every audit was clean.

| | Before | After |
|---|---|---|
| `R4` on Base | 19.4, 18.2, 17.6, 18.8, 18.0, 20.4, and again 21.1, 18.7, 17.6 | 18.1, 17.5, 18.6, 17.6, 18.2, 17.1 |
| The same with sifts left out of the window | | 17.2, 19.1, 18.8 |
| Its urgent orders, in those nine runs | 1.2, 1.4, 1.5, 1.2, 1.0, 1.2, 1.1, 1.2, **2.2** | **2.0**, 1.2, 1.3, **2.0**, 1.4, 1.4, 1.3, 1.5, **1.9** |
| `R2` on Base | 13.7, 13.6, 14.3 | 12.9, 12.7, 12.5 |
| `R2` on Nitro | 15.5, 12.9, 15.8 | 13.8, 12.6, 13.0 |
| `R9` on Base | 17.8, 16.7, 16.0 | 16.2, 15.6, 15.6 |

That build still dealt small urgent batches. With those at the quickest two endpoints, six runs on the busy machine took 17.7, 18.0, 17.4, 18.6, 17.6 and 18.4 s, and their urgent orders 1.1, 1.3, 0.9, 1.4, 1.2 and **1.9 s.**

These had one run each on the busy machine. The builds also differ by [the dealing of small carriers](dealing-by-gas.md) and other work.

| | Before | After |
|---|---|---|
| `R8`'s two cascades | 16.1, 32.3 | 14.5, 30.9 |
| `R2` enforced | 14.5 | 12.9 |
| On Arbitrum; on Ethereum | 19.8; not run | 19.5; 72.1 |
| With four keys | 19.9 | 19.7 |
| On four shards, short of CPU | 28.7 | 26.4 |

One build's runs differ by more than most single changes gain, so those were taken apart by counts, and in the model of `gas_window_test.go`.

| Change | By itself |
|---|---|
| A mark for each batch, with the doubling | Lanes in three regions use 76% of the providers' gas, for 39%. With one check in 16 hanging, 79% for 68%. |
| Half the growth | With batches of 43M, 99% and no late one, for 83% and 34 |
| Sifts in the window | From 0.5 to 3.5 s after `R4`'s faults, 1,370 to 1,640 orders were checked in three runs, for 1,010 to 1,480 in eight. |
| The third endpoint, and no hedge | Only tests show these. Late urgent checks after the faults were 1.6 a run in eleven, for 1 and 4. |

## The limits

A member's check takes 777,000 gas on each of two providers, and [no run can be dropped](four-runs.md). A provider runs 500M a second.

| Case | The providers' time | With 0.2 s to fire, and 0.45 s from the last check to its block | Measured |
|---|---|---|---|
| `R2`, on Base or Nitro | 11.6 s for 99% of the orders | **12.2 s** | 12.5 to 12.9 s on Base |
| `R4` | 4,150 orders by the faults at 4.5 s, and then 7,300 with the urgent ones at 665 a second | **15.9 s** | 17.1 to 18.6 s |

The limit of 12.5 s that `R4` was given was counted when a member took 570,000 gas. **For 14 s it would have to take 680,000 at most,** and about 570,000 with today's losses.
What is left above 15.9 s was counted in the logs: 0.65 to 0.85 s until the new leader has seen the chain, 0.35 s for the checks that were out at the faults, and 0.3 to 0.6 s for checks that hang and for sifts.

**Urgent orders still miss in some runs:** 2 of 13 before, 8 of 22 with the new window, and 1 of 6 once they kept to the quickest endpoints. That is too few to show a gain or a loss.
In the logged runs, each miss was one urgent batch that met the faults. Either the reorg dropped it, up to 1.1 s after it was due, or the old leader had it in hand. The fork is reported 0.45 s after the reorg, so the former [cannot land by 1.5 s](faults-at-the-peak.md#the-floor).

## Tried, and not kept

But for the first three, these ran only in a model of providers with mixed carriers, stalls and uneven deals.

| Way | Result |
|---|---|
| No urgent batch takes a turn (8139cc31) | A flood of urgent orders would have gone to one pair of providers. I found that by reading. |
| Shards share the least window | Four shards took 41 s for 26, in one run that was short of CPU. Their windows sit at the least, with 1.6 checks an order, so this needs a quiet machine. |
| Only the new mark | **`R4` took 27 s.** The round trips were stale, so distance looked like a queue, and one wrong best speed kept the window at its least for 15 s. Hence the old mark as a floor. |
| Spacing batches evenly, at the window's rate | No gain, and with a high mark up to a quarter were late. I had expected the most from this. |
| Queueing for half of the time to spare, for a quarter | 8% late, for 1% |
| Doubling up to the last batch's own speed | With one provider of half the pace, a third to a half were late. The speed now spans three batches. |
| Dealing by each provider's reported queue | 94% for 92% with equal providers, and 60% for 49% with one of half the pace. Not built. **Uneven providers are still dealt evenly,** so the slowest sets the pace. |
| Putting off sifts in a cascade | Not built. It saves 3% of the gas, and a blocked stop would miss its window. |
