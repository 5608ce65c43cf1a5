# Measuring a cascade on a full chain

**Problem.** The first benchmarks gave every chain room for 5,000 orders a second, and real chains take 17 to 667. On a full chain orders must queue,
so no fixed wait can be a target: 108 s is perfect on Ethereum and terrible on Base. The audit was no help either. It found no violation
in a run that destroyed 12,319 of 20,000 orders ([why](audit.md#what-went-wrong)).

## The yardstick

Each run is held against an ideal sender, replayed afterwards on the same seeded market with the same orders and their real gas.
[docs/benchmarks.md](../docs/benchmarks.md#full-chains) defines it and the cases. Two checks show that the replay and the chains agree. In C4 the ideal needs 77.2 s
and Kestrel 77.2 s. In C1 on Arbitrum both need 27.0 s, at 0.3483 gwei.

| Choice | What else was tried or weighed | Why |
|---|---|---|
| C4's orders use exactly 80,000 gas | The plain order, which uses about 55,000 | With those the chain has room for over 700 a second. 61c641e then lost nothing at 400/s and paid 9 times the floor. At 80,000 it loses 6,872 and pays 342 times. |
| Blocks are hurried to finality after the last order lands | A shallow finality throughout | Kestrel carries every order as `included` for the whole run, as it would for real, and the audit's rules do not change. |
| What is left of C2's flood is withdrawn after 180 s, for the ideal too | Draining it | That takes a quarter of an hour on Ethereum, and the case times only the other tags. So C2 does not show that a flood ends. |
| A run waits for the ideal's time plus 10 minutes | 10 minutes in all | In C3 on Ethereum the ideal itself needs 420 to 1,716 s over 16 seeds, since the fee falls slowly from the ceiling. A fixed limit would have called those orders lost. |
| In C3 the ideal obeys the choppy price | Ignoring it | A sender may not sign a stop whose trigger is false, so a fifth of the blocks would have been a handicap and no finding. |
| One cluster serves three models | A cluster for each | 17 clusters instead of 41, and one chain's flood can harm another's orders, as it could for real. |

## The baseline and the result

Seed 1, the `small` shape with 16 keys, one run each. 61c641e ran on a busy machine, and without priorities, which it lacks. b32a6b6 ran all cases at once on a quiet
32-core AMD EPYC, in 349 s. A wait is the p99 until inclusion, or in C4 the time to drain. Cost is over the ideal's, or in C4 over the floor.

| Case | Chain | Ideal's wait | 61c641e: lost | wait | cost | b32a6b6: lost | wait | cost |
|---|---|---|---|---|---|---|---|---|
| C1 | ethereum | 108 s | 8 | 132 s | 1.00 | 0 | 108 s | 1.06 |
| | base | 20 s | 0 | 22 s | 1.04 | 0 | 18 s | 1.03 |
| | arbitrum | 27 s | 0 | 176 s | 0.06 | 0 | 27 s | 1.00 |
| | arbitrum-async | 27 s | 0 | 27 s | 0.99 | 0 | 27 s | 1.00 |
| C2, other tags | ethereum | 11.8 s | 196 | never | 1.13 | 0 | 35.5 s | 1.11 |
| | base | 2.0 s | 246 | never | 1.02 | 0 | 5.6 s | 1.01 |
| | arbitrum | 0.4 s | 5,757 | never | 0.03 | 0 | 0.72 s | 0.97 |
| C2, urgent | ethereum | 12.0 s | | never | | | 18.5 s | |
| | base | 1.9 s | | 88.6 s | | | 2.0 s | |
| | arbitrum | 0.25 s | | never | | | 0.49 s | |
| C3 | ethereum | 444 s; 228 s with 6 s blocks | 315 | never | 1.00 | 0 | 234 s with 6 s blocks | 1.05 |
| | base | 224 s | 1,024 | never | 1.01 | 0 | 226 s | 1.00 |
| | arbitrum | 67 s | 10,526 | never | 0.48 | 0 | 68.5 s | 1.00 |
| C4 | 1,000/s | 77 s | 12,319 | never | 519 | 0 | 77 s | 3.50 |
| | 400/s | 93 s | 6,872 | never | 342 | 0 | 93 s | 3.48 |

In C2 an order that was still queued two minutes after the other tags stopped counts as lost. C3 with real 12 s blocks, at f65badd and seed 2, lost none, and took 444 s against the ideal's 420.
At b32a6b6 C1 to C3 also met their targets at a lift of 4, and C5 met its own under all 18 faults. At f65badd, seeds 3, 4 and 6 met C1 and C3 on every chain, and lost nothing in C2.

## What the runs found

| Miss | Cause, from the slots' table and the audit's record | Change | Gain |
|---|---|---|---|
| C1 on Arbitrum, 6.5 times the ideal's time | A batch of sends is sequenced one block after another, so each lane landed one a block. | One request for each send | 176 s to 27 s |
| C3 on Ethereum signed none of 1,500 in ten minutes | An idle lane heard of tips only with its next batch. The spike's tip priced it out, so it took no batch, for ever. The scheduler's and the lane's own tests had passed. | a88b93d tells such a lane of each block. | All land |
| C3 signed nothing for 8 blocks under the ceiling | The tip that would win nine tenths of a block was itself over the ceiling. | d0840fa keeps the tip under it. | 258 s to 234 s with 6 s blocks, among other changes |
| C2 on Arbitrum, other tags at 0.98 s against a bound of 0.81 | A stop on a new trigger call was read two blocks after it was submitted. TWAP slices took 0.48 s. | 92b2ec0 reads it at once. | `time_ratio` 1.95 to 0.96 at seed 4, and 1.02 to 0.54 at seed 1 |
| C6 on Base lost 444 | Lanes signed 1,800 while the quota sent 70 a block. One lane's first call reached no node for 72 s, and was then given up with those behind it. | [Sends and checks are rationed apart](endpoint-core.md#rate-limits), and an unsent call is not given up. | None lost |
| C6 on Arbitrum had 6,104 unsent after 13 minutes | Each endpoint served 10 to 15 `eth_getBlockReceipts` a second for 4 blocks, up to three quarters of its quota. A refusal made the follower read the whole range again, which brought more refusals. | b32a6b6 asks a rationed endpoint once. | 7 sends a second to 43; none lost |

## At 7a76867

The worst of three runs were, for Ethereum, Base and Arbitrum: C1 120, 20 and 27.5 s; other tags in C2 37, 5.7 and 0.73 s; C6 0.82, 1.07 and 0.88; and 2.04, 1.70 and 1.37 calls an order in C7.
The seeds were 2985599894, 325004558 and 1971717527 for C1; 4248035059, 222895131 and 1392991708 for C2; 375393827, 1907585905 and the unfinished 3600600034 for C3;
3332703479, 3984909812 and 2190954788 for C4; and 1833965377, 210286741 and 276309088 for C5. One more run of C2 did not start, since its machine gave the cluster's ports to outgoing connections.
Of three earlier runs at 1c82684, one missed C2 on Ethereum at a lift of 4, with a `time_ratio` of 2.03, and one was cut off after 11 minutes with no output, probably in a long C3.

The scenarios `mixed` and `full-chain` ran once on each model at bb0228c. Seven of the eight passed. `mixed` on Ethereum (seed 3053456770) kept all five promises, but failed because four queued orders did not move
for a minute at its end. Eight blocks of finality take 96 s there, and they may have been waiting for a sibling's. That was not traced.

C7 had been tuned at seed 1, where Base takes 1.2 calls an order. That market needs no bumps. In three new ones a quarter to a third of the orders were bumped, and it took 1.6 to 1.7.

The markets in simulated time began at seeds 5,000,000, 5,001,000 and 5,002,000 (700 each), 5,003,000 (500, lift 4), and 5,004,000 and 5,005,000 (400 each, two shards). The sweep's test fails on each range, since it
allows no order to be given up: 28 were, all on Ethereum, and 20 of those in C3. [One earlier case](own-lift.md#not-solved) was traced. The dear markets on Arbitrum were not. They cost up to 20 times the ideal at a lift of 4, and 2.7 times at the preset.

## At bbe1ebb

[The manual](../docs/performance.md) has the worst of three runs, but for C1, which was [measured again](version-5-figures.md). Each of three machines ran C3 beside the other cases.
Here C1 took 120, 20 and 27.3 s on Ethereum, Base and Arbitrum, against the ideal's 108, 20 and 27.0. It cost 1.04, 1.04 and 1.00 times the ideal's, and C7 counted 1.80, 1.31 and 1.39 calls for each of its orders.

| Case | Seeds |
|---|---|
| C1 | 2895235872, 3230074623, 1175744574 |
| C2 | 2505278522, 1982617639, 178750034; and 201 to 224 on Ethereum alone, at 462c4f0 on a shared machine |
| C3 | 3834084841, 3792636604, 4152382684 |
| C4 | 239131752, 3490800543, 1432988049 |
| C5 | 2907464287, 2847049748, 2799504251 |
| C6 | 1802115217, 601065871, 1817537558 |
| C7 | 3234851031, 3030514458, 1090704409 |

C5 missed on Arbitrum at 2847049748, a surge at an elasticity of 0.034, by 3, 993 and 503 ms under its three kinds of fault. Other tags waited 3 to 4 s there, so it is [the sequencer's queue](lane-depth.md#what-is-left) again.

The markets in simulated time began at 9,000,000, 9,100,000 (lift 4) and 9,200,000 (two shards). C3's share rose partly by a change of the count: a market in which the ideal lands nothing within the hour
used to be a miss, and was up to 2% of them.

Every fault scenario ran once on each model, with new seeds. Three refuse a model on which they cannot be played. All five promises held in each of the other 99, and four did not pass:

| Run | Why |
|---|---|
| `autoscaling` on Base | One chain had fewer lanes than executors, so the member that was to be stopped held none. It now has 12 keys, and passes on all three models with that seed. |
| `paused-signer` on Ethereum, seed 1168817051 | The signer that was to freeze was asked for no signature within a minute. Not mended. |
| `poor-endpoint` on Ethereum, seed 437662517 | With both endpoints a whole block behind their sockets, an order waited 112 s. Every inclusion is then seen a block late, so four keys carry 2.7 orders a second, and the load was 3. That is inferred, and not traced. |
| `wrong-endpoint` on Base | I cut it off at seven minutes, as it waited for its last orders. Given its time, the same seed passes. |

## What was still missed at b32a6b6

- **C2 on Arbitrum when others surge** (seed 3). Urgent p99 is 0.8 to 1.2 s against a bound of 0.75, and other tags' 1.4 to 1.8 s against 1.0. Others fill the sequencer's queue,
  and an order that is ready in 10 ms then waits up to 1.2 s in it. Nothing overtakes there, whereas the ideal's urgent orders pass its own two queued blocks. Signing less ahead would
  shorten the wait and give up C1's rate, since the queue is shared by what each side has in it.
- **C2 on Ethereum, in some markets.** The p99 of 40 urgent or 150 other orders is the worst or the second worst. At seed 6 one urgent order had the highest tip in two blocks that both passed it over (29 s against a bound of 23), and three more
  were signed behind it. In a surge at an elasticity of 0.04, other tags took 44 s against 39: they are spread over the flood's lanes, and wait whenever anything ahead is skipped or outbid.
  The tip also fades by a tenth while the base fee rises by an eighth, so every second block outbids about 55 of ours.
- **C6 and C7** were missed here on most chains. [Spending RPC calls](spending-calls.md) has what changed since, and what is left.
  At 61c641e C7 took 14, 6.6 and 86 calls an order, and 18, 16 and 33 a second when idle. The case does not check that two endpoints are compared throughout.

## Chains with room

One short run each on the quiet machine, seed 1, the standard cluster. Every case met its target at 92b2ec0.

| Case | Figure | 61c641e | 92b2ec0 |
|---|---|---|---|
| T1 | p99; cores; calls an order | 26.4 ms; 7.7; 6.9 | 20.2 ms; 7.1; 2.4 |
| T2 | The burst is ready | 354 ms | 405 ms |
| T3, killed and paused | The longest wait | 431 ms | 358 ms |
| T4 | p99 | 46 ms | 46 ms |
| T5 | An underpriced nonce is cleared; all are ready after a hold | 2,012 ms; 367 ms | 769 ms; 489 ms |
| T6 | New orders are ready; all is reconciled | 308 ms; 2,493 ms | 377 ms; 2,322 ms |
| T7 | p99 | 182 ms | 54 ms |
| T8 | p99 | 164 ms | 156 ms |

T2, T5's hold and T6's new orders are 15 to 33% slower. One run cannot tell that from noise, and it was not traced.
