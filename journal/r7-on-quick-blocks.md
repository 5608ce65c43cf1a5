# R7 on quick blocks

**The problem.** `test/published/run -bench R7/anvil/aave -block-time 250ms -block-gas 16000000` took 14.8 to 19.3 s at 1.5 to 2 calls an order, for a floor of 10.5. The target is 13 s at 0.5 calls. **Both are still missed.**
Beside a resting book it was said to take four times its floor, because sweeps took the node's time from the checks. `-book N` now adds such a book.

Every run had four cores for the node, the providers and the cluster. The machine was shared and busy unless a table says otherwise. A log in the providers gave each call's kind, size and time.

## Where the calls and the time went

These are single runs of daa4a8d3, from the move to the last order's end.

| | go-ethereum | That, beside 20,000 | anvil | That, beside 8,000 |
|---|---|---|---|---|
| p99, s | 12.8 | 17.6 | 17.5 | **64.3** |
| Calls an order | 0.72 | 0.93 | 1.46 | **8.4** |
| Polls and other heads | 1,267 | 1,333 | 2,291 | |
| Carriers' checks | 791 | 1,043 | 1,048 | |
| Tests of endpoints, at four calls each | 48 | 104 | 1,232 | |
| Sends; receipts | 273; 151 | 309; 216 | 310; 147 | |
| Calls of the lens; their views | 52; 21,800 | 339; 123,100 | 269; 24,500 | |
| Checks of a member, where 2 are needed | 2.6 | 3.2 | 3.7 | |
| Blocks made meanwhile; those due | 51; 51 | 65; 70 | 54; 70 | 243; 257 |

On anvil a member's check takes about 2.4 ms and a view 0.1 ms. So checks were about nine tenths of its 31 s of CPU. Beside 20,000, anvil had not finished when I ended it after 64 s.

**The sweep's gas was the smaller cause.** anvil 1.7.1 has two faults that go-ethereum lacks. A script with no Kestrel showed both.

- **A call that meets the miner sees the next block's state,** although it names its block by hash. With three callers and a block every 50 ms or so, 307 of 2,675 did. In 198 of those, `block.number` was still the one asked for.
- **Calls at any block but the head run one at a time.** Four callers took 0.28 s at the head, and 0.72 s one block back.

So the three providers, which are one node, keep contradicting each other. That is outside the fault model, but it showed what Kestrel does in any dispute: it [stopped the sweep](bug-1060-a-dispute-blinds-the-sweep.md), and made far more of every other call.

## The changes

1. **[Bug 1060](bug-1060-a-dispute-blinds-the-sweep.md).** Beside 8,000, on one seed, 64.3 s and 8.4 calls became 20.5 s and 1.7. That run had 2 and 3 too.
2. **An endpoint that only differs is tested once a second,** and not four times. Tests fell from 1,232 calls to 496 in one pair of runs. One that is late or silent is tested as before.
3. **A move's reads give way to a backlog.** The leader tells the follower when 128 orders wait for checks. One hurried read is then out at a time, and not eight. A read that is late goes to no third endpoint for up to 600 ms, and is not hedged. It had been made up to five times.
4. **A dispute adds no run to a heavy check.** Its first answer had brought in the third endpoint at once. Beside a wrong endpoint it had not counted as heavy, and was hedged and repeated. It still needs two that agree.

The next table is from a machine that ran nothing else, but eight runs side by side. Each row adds to the one above. The seeds are 11, 12 and 13.

| On anvil | p99, s | Calls an order | Checks of a member | Views, thousands |
|---|---|---|---|---|
| Before | 19.8, 31.1, 17.8 | 1.59, 2.72, 1.43 | 3.6, 3.8, 3.6 | 28, 48, 24 |
| 1 and 2 | 19.6, 18.8, 16.6 | 1.55, 1.37, 1.18 | 3.6, 3.5, 3.4 | 27, 24, 24 |
| 3 | 18.3, 18.5, 16.6 | 1.38, 1.31, 1.24 | 3.6, 3.5, 3.2 | 18, 24, 17 |
| A scout, which lost | 19.6, 20.2, 19.1 | 1.41, 1.41, 1.41 | 3.9, 4.2, 3.6 | 24, 23, 26 |
| The first half of 4 | 15.3, 18.0 | 1.10, 1.32 | 3.5, 3.7 | 18, 16 |
| All of 4 | 16.5, 14.6 | 1.05, 1.02 | 2.4, 2.4 | 27, 19 |
| Late endpoints stay in a heavy check's choice. Not kept. | 14.8, 14.3 | 1.10, 0.93 | 2.8, 2.5 | 21, 21 |

| p99 beside a book, s; views, thousands | 1 and 2 | With 3 | With a round of 18 s in a backlog. Not kept. |
|---|---|---|---|
| go-ethereum, 20,000 | 25.0, 18.8; 170, 135 | 22.4, 17.4; 131, 107 | 19.9, 14.9; 80, 61 |
| anvil, 8,000 | 34.7, 23.5; 160, 149 | 32.9, 25.2; 164, 132 | 32.1, 20.3; 101, 71 |

Three more runs beside 8,000 were cut off by the turn's end. In `r3-guarded` with 50,000 stops, change 3 left crossed positions due after 0.58 and 0.46 s, for 0.47 and 0.62. What fired landed in 1.9 and 1.8 s, for 3.0 and 2.0.

The kept changes then ran in turn with 70a418de on the busy machine, with the seeds 21, 22 and 23. That build has version 9's other changes too. No order was lost.

| On anvil | 70a418de | Now |
|---|---|---|
| p99, s | 19.0, 28.3, 16.8 | **14.8, 13.5, 14.8** |
| Calls an order | 1.85, 2.55, 1.55 | **1.26, 0.97, 0.97** |
| Checks of a member | 3.9, 3.6, 3.6 | 2.4, 2.5, 2.2 |
| Views, thousands | 31, 37, 27 | 17, 14, 19 |

In one run each, the first table's book of 8,000 took **16.5 s** at 1.5 calls, and go-ethereum alone 13.4 s at 0.67.

**The cost of 3.** In a backlog, a stop loses up to 600 ms in place of 300 when one of two endpoints hangs. A move that crosses thousands of distinct triggers fires about 1,500 at a pass until the queue is short again. An urgent stop among them can so wait for its turn in the round.

## What was not kept

- **A slower round in a backlog** gains 2.5 s beside 20,000 on go-ethereum. But the manual promises a reading every 6 s, and a far stop would miss a move of up to 18 s just when prices move most. So near triggers and the round keep their pace, and take about 5,300 views a second beside 20,000.
- **A scout** (b3259fa5). Only the nearest endpoint was polled five times a block, and the others once it showed a new one. That saved a tenth of a run's polls. Checks were repeated more often, I think because the others' heads were known later.
- **A block's number inside each call,** to find anvil's wrong answers and ask again. The script showed that two in three have the right number.
- **Locking the providers against the miner,** only to see a run without wrong answers. The lock itself made it 25 s.

## What stands in the way

- **The blocks.** On go-ethereum no answer is wrong and no block is late, and the cascade still takes 51 blocks, since carriers fill them to 77%. That is 12.8 s.
- **anvil.** The least 8,000 checks take 19 s of its CPU. Those that arrive after the next block run one at a time, and the miner waits for all.
- **The calls.** Three executors poll three endpoints with no WebSocket about 120 times a second, which is 0.39 calls an order in 13 s. Blocks of 16M take carriers of 15 members, and those 270 need about 0.3 for their checks and sends. So 0.5 needs pushed heads, or far fewer polls from executors that hold no lease.

**Tests.** `TestInABacklogAMoveIsReadNoFasterThanItsStopsCanBeChecked`, `TestInABacklogALargeReadThatIsLateIsMadeNoThirdTime`, `TestADisputeAddsNoRunToAHeavyCheck` and `TestEndpointsThatOnlyDifferAreTestedOnceASecond` each fail without their change.
`TestABacklogLeavesEachTriggerItsTurn` and `TestInADisputeAHeavyCheckStillRestsOnTwoThatAgree` hold what must not change.
