# What limits the rate on anvil

On anvil 1.7.1, Kestrel held 500 orders/s with default settings. With higher limits in flight it held 1,500/s at a p99 of
757 ms, and a run at 3,000/s gave no result. It now holds 2,500/s with default settings, and anvil's receipts still set that limit.

Unless it says otherwise, a figure is from 12 cores of a 32-core AMD EPYC virtual machine, shared by anvil, the cluster and the
load. Its host had other tenants. [The performance page](../docs/performance.md) has the command.

## anvil alone

`go test ./internal/chain -run '^$' -bench Anvil -benchtime 1x`, once, while another run used 12 other cores.

A plain sender gave anvil the load's orders, signed beforehand by 16 keys, for 15 s. It read nothing back. All were mined within
1.5 s of the last send, at every rate. Its wait ends at anvil's reply, which stops while a block is being mined.

| Sent a second | 500 | 1,500 | 2,500 | 3,000 | 4,000 | 6,000 |
|---|---|---|---|---|---|---|
| p50 / p99, ms | 1 / 25 | 9 / 82 | 10 / 139 | 11 / 166 | 12 / 212 | 15 / 335 |

So neither the pool nor mining was the limit. Reading the result was:

| Transactions in the block, or the pool | 500 | 1,000 | 2,000 | 3,000 | 4,000 |
|---|---|---|---|---|---|
| `eth_getBlockReceipts`, ms | 97 | 302 | 1,339 | 3,231 | 8,857 |
| One `eth_getTransactionReceipt`, ms | 1.0 | 1.6 | 2.9 | 3.1 | 4.3 |
| Mining it, ms | 22 | 45 | 70 | 121 | 168 |
| A balance at its hash, ms | 2.1 | 3.2 | 7.9 | 6.3 | 8.3 |
| A `pending` nonce, ms | 1.5 | 1.7 | 2.1 | 2.4 | 3.8 |

anvil copies the whole block and all of its receipts to build each receipt, on a thread that other requests wait for. Foundry
changed that in August 2026 (#16063 and #16245). 1.7.1 was still the newest on npm, so the change is not measured.

## Why the run did not end

At 3,000/s on 8 shared cores, the follower fell behind, the limit in flight held orders back, and their release made a block of
5,756. After it anvil made no block for 16 s, and the follower had not passed it when the run was stopped. A request is given
up after 15 s, and each new try asked for the whole block again.

The benchmark had two faults of its own, found by reading. It would have called a backlog lost after 90 s even if it was
draining, and it would have called a refused order lost. It now waits while orders keep ending, and excuses only a key that no
reply acknowledged.

## Options

These trials were 12 or 15 s long, two at a time on separate cores. Their code, which took the sizes from the environment, was not kept.

| Receipts | In flight | Offered | p99 of each run |
|---|---|---|---|
| One call a block | 8,192 | 1,500/s | 738 ms |
| | | 2,500/s, 3,000/s | No result in 45 s |
| By hash, 16 a request, 6 at once | 8,192 | 1,500/s | 78 ms |
| | | 2,000/s | 2,221 ms, while the host withheld CPU |
| | | 2,500/s | 219 ms |
| | | 3,000/s | 5,800 ms, and 6,538 ms with replies lost; fell behind |
| | 16,384 | 3,000/s | 3,370 ms |
| | | 3,500/s | No result in 45 s |
| 1 a request, 6 at once | 8,192 | 2,500/s | 18,790 ms, while the host withheld CPU |
| 4 a request, 6 at once | 8,192 | 1,500, 2,500, 3,000/s | 84; 2,380; 8,476 ms |
| 16 a request, 3 at once | 8,192 | 1,500, 2,500, 3,000/s | 71; 3,647 ms; no result in 45 s |
| 8 a request, 10 at once | 8,192 | 1,500, 2,500, 3,000/s | 94; 258; 5,476 ms |
| 32 a request, 8 at once | 16,384 | 2,500/s | 574 ms |
| 16 a request, 8 at once | 8,192 | 2,500/s | 2,387 and 1,612 ms |
| | **16,384, chosen** | 2,000/s | 161 ms |
| | | 2,500/s | 371 and 641 ms |
| | | 3,000/s | 11,500 ms; fell behind |
| The same, one block an observation | 8,192 | 2,500/s | 1,066 and 3,282 ms |
| | 16,384 | 2,500/s | 387 and 1,814 ms |
| | | 3,000/s | 4,850 ms |

Asking by hash saves anvil no work. It spreads the work over cores, and no request holds a thread for long.

- **I expected a low limit in flight to keep blocks small.** It did the opposite: whenever it was reached, the orders behind it went
  out together. The higher limit is safe because a scan that fails goes on where it stopped.
- **One block an observation** was no clear gain. A follower that stays behind then never reaches the head, where finality by depth is
  settled: in one run nothing was confirmed until the load had ended.
- **Traces in place of receipts** take linear time: `debug_traceBlockByHash` took 32 ms for 4,000 transactions, on 6 shared cores. But
  they lack the sender and the price, and the full block that has those took 1,241 ms. anvil's source also shows that a trace gives
  the block's cumulative gas as the transaction's. An order's outcome should not rest on that, so it was not built.
- **Dropping the `pending` nonce from sends, or estimating at a block's number,** would save a few milliseconds a request, and give up
  a check. Neither was tried.

## Result

241ca1d and ec0705d took turns, with default settings, for 15 s a run and one run at a time. Other changes, mostly to the store, lie
between them. Every run is here. All were audited: no order was lost or took effect twice, and there were no no-ops.

| Offered | Replies lost | 241ca1d: confirmed | p99, ms | ec0705d: confirmed | p50, ms | p99, ms | Longest, ms |
|---|---|---|---|---|---|---|---|
| 500/s | None | 500/s | 90, 59, 79 | 500/s | 14, 12, 14 | 31, 30, 39 | 43, 42, 62 |
| | 2% | 500/s | 62, 91, 89 | 500/s | 13, 17, 14 | 38, 77, 49 | 82, 100, 86 |
| 1,500/s | None | 1,133, 1,131, 1,129/s | 7,155, 7,051, 6,979 | 1,500/s | 18, 19, 18 | 77, 83, 65 | 107, 139, 103 |
| | 2% | 1,120, 1,128, 1,135/s | 7,528, 6,928, 7,127 | 1,500/s | 19, 22, 20 | 96, 118, 98 | 168, 171, 179 |
| 2,000/s | None | Not run | | 2,000/s | 23, 30, 24 | 98, 190, 117 | 160, 278, 170 |
| | 2% | Not run | | 2,000/s | 23, 38, 26 | 106, 182, 169 | 308, 1,411, 506 |
| 2,500/s | None | 1,128, 1,124, 1,128/s | 21,700, 21,590, 21,680 | 2,500/s | 32, 38, 31 | 136, 152, 145 | 265, 252, 247 |
| | 2% | 1,126, 1,129, 1,124/s | 21,890, 21,600, 21,750 | 2,500/s | 38, 41, 31 | 195, 243, 141 | 424, 499, 269 |

With only its limits raised, to 1,000 a signer and 16,000 in all, 241ca1d held 1,500/s at a p99 of 514, 830 and 850 ms. So the preset's
limits gave the rate, and the small requests gave the p99.

Offered 6,000/s once, ec0705d confirmed 2,154/s and refused 32,652 requests, which the client repeated. All 90,000 orders took effect
once, the longest after 34 s, and the run ended with its audit in 80 s.

At 2,500/s Kestrel used 2.2 to 2.3 cores, and anvil 79 to 89 CPU seconds a run, or over 5 cores. That rate has little slack, as the
trials show. Longer runs were not made, and anvil computes its state root afresh for each block, so expect them to be slower.
