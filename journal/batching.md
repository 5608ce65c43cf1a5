# Batching: all lanes in turn, paced

Every batch costs a check request, a signing request, a journal write and a send, whatever its size. Larger batches save CPU,
but orders wait for them. And the more orders one lane carries, the more a stuck nonce strands.

The leader hands a chain's due orders to the next free lane in turn, at most once in 4 ms (`batch_interval`). It proposes a log
entry at most once in 2 ms. The other sides are in commit d5d52cc. Both intervals have [since](roofline.md) been waived at a light load.

## Steady load

T1 for 15 s, with seeds 1 and 2 and the sides taken in turn. The 32 cores were shared: the load average was 23 to 35 for seed 1,
and rose from 34 to 133 during seed 2, whose waits say little. The counts of RPC requests agree within 2% across both.

| Side | p50, ms | p99, ms | Kestrel's cores | Of them, stores | RPC requests per order | Load average, seed 2 |
|---|---|---|---|---|---|---|
| No pacing | 10.5, 12.0 | 17.7, 22.6 | 6.26, 6.36 | 2.63, 2.70 | 0.51 | 49 to 87 |
| **4 ms, in turn; entries 2 ms** | 12.6, 12.6 | 20.8, 20.7 | 6.37, 5.84 | 2.75, 2.53 | 0.42 | 34 to 39 |
| 8 ms | 16.1, 21.8 | 30.9, 55.5 | 5.31, 4.75 | 2.35, 2.07 | 0.26 | 111 to 117 |
| 4 ms, first free lane | 11.8, 15.3 | 18.6, 30.6 | 5.25, 5.19 | 2.33, 2.21 | 0.42 | 125 to 133 |
| Entries at once | 10.3, 11.6 | 20.0, 32.5 | 5.88, 6.07 | 2.79, 2.78 | 0.43 | 111 to 117 |
| Entries 4 ms | 12.8, 17.0 | 23.1, 38.0 | 4.91, 5.30 | 1.97, 2.10 | 0.38 | 74 to 83 |

One setting's cores vary by 0.5 from run to run, so smaller differences mean nothing.

I expected hot lanes to make larger batches. They do not: the requests per order are the same, because pacing sets a batch's size
and the choice of lane only sets who gets it. They did seem to save 0.9 cores here, but that did not repeat in the three pairs
of runs below: 6.10, 5.94 and 6.03 cores, against 6.27, 5.93 and 5.85 in turn.

## What one failure strands

At 3,000/s with 16 keys, the busiest lane's nonce is held until it pays 25% more (`--case T5 --only underpriced --keys 16`; two
runs each, load average 19 to 61). Or the busiest holder is paused (`--case T3 --only lane-holder-paused`; one run each, load
average 10 to 14).

| | In turn | First free lane |
|---|---|---|
| Orders a second on that lane, just before | 133, 143 | 507, 597 |
| Orders that waited over 250 ms behind the stuck nonce | 24, 41 | 315, 306 |
| The nonce cleared in, s | 2.0, 2.0 | 2.2, 2.1 |
| Longest wait with the holder paused, ms | 374 | 405 |

A dead holder costs the same either way, since a lane has only one batch in hand. A stuck nonce does not: the lane takes orders
until a block has passed it over, and a hot lane has taken ten times as many by then.

## Choice

Lanes stay in turn: hot lanes strand ten times the orders for no saving that I could repeat.

The intervals stay at 4 and 2 ms. Batches 8 ms apart miss T1's 25 ms. No pacing gains up to 3 ms at p99 for a fifth more RPC
requests. Entries 4 ms apart are the best next saving, about 1 core of 6, but left only 2 ms of slack in the quieter run.
That is worth measuring again on a machine that runs nothing else.
