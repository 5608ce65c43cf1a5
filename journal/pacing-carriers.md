# Pacing carriers by their simulated gas

**The problem.** With [the second guard](second-guard.md), `R2` on Base took 14.3 s, where its floor is 10.7 s. A log of the leader's batches showed one cause. From 0.8 to 3.5 s after the price move, every batch ran out of `max_check_age`, and nothing was signed. No call was refused meanwhile.

All 16 lanes had begun at once, with 700 orders. Their two runs are 230M gas on each of two providers, which run 500M a second. Late checks were repeated and asked of the third provider, which tripled the load. The window on orders could not help, since it leaves each lane a full carrier.

**The rule.** A window bounds the gas that is being simulated. Each batch moves it by its own gas times (target / its time − 1), so a round multiplies it by that ratio. A batch's time is a base and a queue, so the window nears its mark from below and does not overshoot. The target is half-way between the least recent time and `max_check_age`, so distant endpoints and a slow KMS do not shut it. Urgent orders pass it, and so does everything where batches take under 50 ms.

Single runs on Base, seed 3182555448, on four cores of a busy machine. From the third row on, a large check is no longer repeated at a provider that is only busy, which is [another change](second-guard.md).

| Step | Case | p99 | Calls an order | What the log showed |
|---|---|---|---|---|
| No window | `R2` | 14.3 s | 0.62 | One stall of 2.7 s |
| A window that begins at 100M | `R2` | 14.5 s | 0.47 | Four short stalls. Repeats took a batch from 330 to 500 ms in one round. |
| The same, without repeats | `R2` | 12.1 s | 0.37 | The first wave was still late. The window drifted to 325M while blocks set the pace. |
| It begins at 64M, and grows only while nine tenths are used | `R2` | 11.3 s | 0.28 | |
| The same | `R9` | 17.1 s | 0.65 | After a rebound the whole window left at once. |
| It begins afresh after 600 ms without a signature. Gas is what checks used, and not what receipts did. Sifts need a longer run of failures. | `R9` | 13.7 s | 0.61 | |

That stall in `R9` had a second cause. A late check gives its failures and none of its passes, so a tenth of failing stops looked like most. All 8,000 were then [sifted](blocked-stops.md), for 2,400M gas that no window counts.

**What it costs.** The first 64M suit providers of 500M a second. Faster ones are held back for about two rounds, and slower ones see one late wave. The window never goes under 40M, so below about 150M a second late batches are split, as before. Each shard has a window of its own.

**A mistake, on own nodes.** At 30,000 guarded orders a second, batches take over 50 ms now and then, and the window then began to bind at its first size. It now begins at twice what was in hand. `T10 --guard` for 10 s, three times in turn on a quiet machine of 32 cores: a p99 of 280, 335 and 12,049 ms before that, and 203, 218 and 220 ms after.
The window may not be the cause of that worst run. In an earlier series, the build before any window gave 188, 7,979 and 11,882 ms, and the first window 268, 289 and 3,190. Those collapses were not traced. `T2 --guard` was 296 to 388 ms without the window, and 324 to 407 ms with the first.

[Later changes](gas-of-a-check.md) keep other orders from passing it with urgent ones, and reopen it sooner after a pause. [Each batch now has a mark of its own.](a-mark-for-each-batch.md)

**Calls.** The leader now charges a carrier to the quotas as it does a plain order, at what the lanes' checks have lately cost.
