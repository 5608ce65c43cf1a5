# Where the time goes in version 9

**A guarded cascade now takes 1.04 times the least that its providers allow, one with faults 1.13, and a plain one 1.17.** [The last section](#what-stands-in-the-way) says what sets those limits. Other seeds [were slower with faults](version-9-figures.md#seed-c-again).

[The earlier tables](where-the-time-goes.md) have the method, and count the limits. Times are milliseconds from the block that moves the price, on the model of Base behind three ordinary providers.
Every case has its full size: 11,279 stops at default settings, 5 stores, 3 signers, 24 executors and 16 keys. Every audit was clean, and no order was lost.

    kestrel bench --seed S --trace --chain-model base --case R2 --only r2      # or R4 and r4-guarded, or R1 and r1-direct

## Before the work on speed

This is daa4a8d3, with version 9's first fixes. The three cases ran side by side, each on eight cores of its own. `R2` and `R4` are the worst of seeds 7201 to 7203, and `R1` had one run.

| | `R2`, guarded | `R4`, with faults at the peak | `R1`, plain |
|---|---|---|---|
| **p99 wait** | **13,643** (13,238, 12,841) | **20,847** (18,636, 18,231) | **195,806** |
| **The limit** | **11,500,** by three providers' gas. Blocks allow 9,400. | **About 12,500,** by two providers' gas | **128,000,** by the quotas at ten calls an order |
| Over the limit | 1.19 | 1.67 | 1.53 |
| **Orders: 50% / 90% / last** | | | |
| Fired | 154 / 204 / 204 | 160 / 202 / 202 | 153 / 201 / 201 |
| Handed out | 7,286 / 11,903 / 13,139 | 11,482 / 18,278 / 20,390 | 98,820 / 178,527 / 197,522 |
| Checked | 7,552 / 12,224 / 13,385 | 11,719 / 18,559 / 20,576 | 98,998 / 178,644 / 197,646 |
| Signed | 7,653 / 12,326 / 13,486 | 11,820 / 18,661 / 20,677 | 99,100 / 178,745 / 197,748 |
| Journaled | 7,655 / 12,328 / 13,488 | 11,824 / 18,663 / 20,679 | 99,102 / 178,746 / 197,749 |
| Sent | 7,693 / 12,345 / 13,504 | 11,901 / 18,699 / 20,756 | 99,178 / 178,823 / 197,787 |
| In a block | 7,849 / 12,653 / 13,643 | 12,039 / 18,849 / 20,847 | 99,207 / 179,003 / 197,805 |
| **Machines or lanes: 50% / 90% / last** | | | |
| Price block seen, by 24 executors | 78 / 113 / 117 | 57 / 93 / 116 | 69 / 94 / 118 |
| Handed out | 12,853 / 13,113 / 13,139 | 20,028 / 20,368 / 20,390 | 197,070 / 197,472 / 197,522 |
| Checked | 13,101 / 13,360 / 13,385 | 20,203 / 20,567 / 20,576 | 197,157 / 197,616 / 197,646 |
| Signed | 13,461 / 13,486 / 13,486 | 20,577 / 20,677 / 20,677 | 197,716 / 197,748 / 197,748 |
| Journaled | 13,205 / 13,463 / 13,488 | 20,306 / 20,671 / 20,679 | 197,260 / 197,719 / 197,749 |
| Sent | 13,221 / 13,500 / 13,504 | 20,342 / 20,708 / 20,756 | 197,277 / 197,770 / 197,787 |
| In a block | 13,458 / 13,643 / 13,643 | 20,432 / 20,847 / 20,847 | 197,404 / 197,805 / 197,805 |
| **One order, since its phase before: typical / slowest 1%** | | | |
| In the leader's queue | 7,132 / 12,829 | 11,321 / 20,033 | 98,667 / 195,026 |
| Its checks | 297 / 801 | 240 / 5,113 | 178 / 1,230 |
| Its signature | 101 / 103 | 101 / 103 | 101 / 102 |
| Its commit | 2 / 5 | 3 / 28 | 2 / 7 |
| Its send | 37 / 68 | 37 / 78 | 37 / 86 |
| In the pool | 187 / 442 | 143 / 1,208 | 88 / 200 |
| **Until 90% had landed, in % of one core: computing / in the kernel / syncing** | | | |
| The leader | 15.6 / 7.1 / 3.2 | 11.8 / 4.8 / 3.1 | 12.1 / 6.6 / 2.3 |
| Another store | 7.0 / 4.2 / 2.9 | 5.5 / 4.1 / 3.2 | 4.4 / 3.7 / 2.1 |
| A signer | 1.7 / 1.2 / 0.0 | 1.4 / 1.1 / 0.0 | 1.3 / 1.0 / 0.0 |
| An executor | 1.8 / 0.8 / 0.0 | 1.8 / 0.8 / 0.0 | 1.4 / 0.6 / 0.0 |
| **The lanes' time until then, in %** | | | |
| Idle for the window on simulated gas | 48.2 | 55 | 0 |
| Idle for a lane with room | 0 | 0 | 66.7 |
| Idle for the providers' quotas | 0 | 0 | 10.3 |
| Idle since no order is due | 1.2 | 0.9 | 0.1 |
| Idle for a new leader's look at the chain | 0 | 1.9 | 0 |
| Idle for room in the next blocks | 0 | 0 | 1 |
| Waiting for the check's answers | 35.6 | 26.7 | 13.2 |
| Waiting for signatures | 13.3 | 11.5 | 7.3 |
| Waiting for a check or a write that came to nothing | 1.1 | 3.4 | 1.2 |
| Waiting for the commit | 0.3 | 0.4 | 0.1 |
| Sending between nodes | 0.3 | 0.3 | 0.1 |
| Checks for an order; for one of the last tenth | 1.02; 1.00 | 1.08; 1.02 | 1.03; 1.01 |
| Orders in a batch | 42 | 25 | 5 |
| **The blocks' gas, in %: ours / others' / empty** | 65.5 / 10.5 / 23.9 | 42.5 / 29.5 / 27.9 | 8.7 / 10.9 / 80.4 |

**Kestrel's machines mostly wait, and for the providers.** No node computes for more than a quarter of a core, and commits and sends are under 1% of a lane's time.

**Why the last were last.** In all three they waited for others in the leader's queue, with hardly more than one check each. The lanes finish within a second, so there is no slow machine.
In `R2` and `R4` lanes stand idle for the window on gas for half of the time. In `R4` that window shrinks the batches from 42 to 25. In `R1` an order makes 14.0 calls, in batches of five, and blocks are four fifths empty.

The first two limits were too low. `R2`'s left out the time before the first check and after the last, and `R4`'s was counted when a check took less gas.

## After it

This is ae472a71, with the same seeds and cores. It was not run again after each change: their own pages have what each gained.

| | `R2`, guarded | `R4`, with faults at the peak | `R1`, plain |
|---|---|---|---|
| **p99 wait** | **12,658** (12,652, 12,639) | **18,022** (17,854, 17,047) | **150,605** |
| **The limit** | **12,200** | **15,900** | **129,000** |
| How it is counted | 99% of the orders at [777,000 gas](four-runs.md) on two of three providers, and 0.6 s at the ends | [The same,](a-mark-for-each-batch.md) with two providers from the peak on | 11,279 orders at the [343 units](plain-batches.md) of their own calls and receipts, out of 30,000 a second |
| Over the limit | 1.04 | 1.13 | 1.17 |
| **Orders: 50% / 90% / last** | | | |
| Fired | 154 / 188 / 188 | 133 / 177 / 177 | 149 / 196 / 196 |
| Handed out | 6,180 / 11,017 / 12,207 | 8,557 / 15,681 / 17,883 | 77,180 / 137,152 / 151,470 |
| Checked | 6,448 / 11,203 / 12,524 | 9,323 / 15,938 / 18,094 | 77,423 / 137,435 / 151,687 |
| Signed | 6,549 / 11,307 / 12,625 | 9,425 / 16,039 / 18,195 | 77,524 / 137,537 / 151,789 |
| Journaled | 6,551 / 11,309 / 12,628 | 9,428 / 16,042 / 18,197 | 77,526 / 137,538 / 151,790 |
| Sent | 6,567 / 11,347 / 12,645 | 9,504 / 16,103 / 18,234 | 77,603 / 137,555 / 151,807 |
| In a block | 6,841 / 11,644 / 12,830 | 9,639 / 16,225 / 18,414 | 77,805 / 137,606 / 152,005 |
| **Machines or lanes: 50% / 90% / last** | | | |
| Price block seen, by 24 executors | 77 / 112 / 117 | 57 / 103 / 114 | 80 / 112 / 118 |
| Handed out | 11,802 / 12,108 / 12,207 | 17,077 / 17,859 / 17,883 | 150,015 / 151,243 / 151,470 |
| Checked | 12,155 / 12,424 / 12,524 | 17,446 / 18,031 / 18,094 | 150,401 / 151,456 / 151,687 |
| Signed | 12,525 / 12,625 / 12,625 | 18,132 / 18,195 / 18,195 | 151,193 / 151,789 / 151,789 |
| Journaled | 12,258 / 12,528 / 12,628 | 17,549 / 18,134 / 18,197 | 150,504 / 151,559 / 151,790 |
| Sent | 12,274 / 12,545 / 12,645 | 17,585 / 18,170 / 18,234 | 150,543 / 151,637 / 151,807 |
| In a block | 12,658 / 12,830 / 12,830 | 17,628 / 18,218 / 18,414 | 150,605 / 151,804 / 152,005 |
| **One order, since its phase before: typical / slowest 1%** | | | |
| In the leader's queue | 6,026 / 11,825 | 8,407 / 17,276 | 77,030 / 149,818 |
| Its checks | 245 / 778 | 260 / 6,756 | 209 / 1,744 |
| Its signature | 101 / 104 | 101 / 102 | 101 / 102 |
| Its commit | 2 / 5 | 2 / 22 | 2 / 4 |
| Its send | 18 / 49 | 37 / 249 | 38 / 90 |
| In the pool | 253 / 533 | 145 / 1,050 | 103 / 204 |
| **Until 90% had landed, in % of one core: computing / in the kernel / syncing** | | | |
| The leader | 17.2 / 7.3 / 3.7 | 11.0 / 4.7 / 2.8 | 10.7 / 5.5 / 1.5 |
| Another store | 7.1 / 4.9 / 3.3 | 5.4 / 3.8 / 2.9 | 4.1 / 3.4 / 1.3 |
| A signer | 1.6 / 1.5 / 0.0 | 1.6 / 0.9 / 0.0 | 1.2 / 0.9 / 0.0 |
| An executor | 2.0 / 0.9 / 0.0 | 1.8 / 0.8 / 0.0 | 1.3 / 0.5 / 0.0 |
| **The lanes' time until then, in %** | | | |
| Idle for the window on simulated gas | 47.2 | 51.7 | 0 |
| Idle for the providers' quotas | 0 | 0 | 84.8 |
| Idle for a new leader's look at the chain | 0 | 2.7 | 0 |
| Idle since no order is due | 1.1 | 0.7 | 0.1 |
| Idle for a lane with room | 0 | 0 | 1.6 |
| Idle for room in the next blocks | 0 | 0 | 0.1 |
| Idle for company, or the gap between batches | 0 | 0 | 0 |
| Waiting for the check's answers | 34.5 | 29.5 | 8.2 |
| Waiting for signatures | 14.5 | 12.1 | 4 |
| Waiting for a check or a write that came to nothing | 2 | 2.8 | 1 |
| Waiting for the commit | 0.3 | 0.3 | 0.1 |
| Sending between nodes | 0.3 | 0.2 | 0.1 |
| Checks for an order; for one of the last tenth | 1.03; 1.05 | 1.07; 1.08 | 1.07; 1.00 |
| Orders in a batch | 42 | 27 | 12 |
| **The blocks' gas, in %: ours / others' / empty** | 71.0 / 26.8 / 2.1 | 51.2 / 13.8 / 35.1 | 11.3 / 11.0 / 77.8 |

**Why the last were last.** As before, they waited for others in the leader's queue, and the lanes finish within a second of each other. `R4`'s urgent orders took 1,469, 1,295 and 2,025.

## What stands in the way

| Case | What binds | The measurement |
|---|---|---|
| `R2`, `R4` | The providers' gas. [No run of a member's check follows from the other three.](four-runs.md) | Lanes wait for that gas, or for a check, over four fifths of the time. `R4`'s 14 s would need at most 680,000 gas a member. |
| `R2` on Arbitrum, `R7`, `W2` | [The ends of blocks,](ends-of-blocks.md) which a member's wide limit leaves empty | Arbitrum takes 1.0 to 1.5 s less with narrow limits. [`R7` fills its blocks to 77%,](r7-on-quick-blocks.md) which alone takes 12.8 s. |
| `R1`, and the plain soak | [An order's own calls.](plain-batches.md#what-stands-in-the-way) Only a weaker check would drop the estimate. | An order takes 388 units, where 140 s allows 360. |
| Firing | [The leader's ticket for each stop,](firing.md#what-stands-in-the-way) and scattered memory | The dispatcher takes 2.8 s for 500,000. |
| `T10` | [The leader's lock,](leader-at-30000.md#what-stands-in-the-way) with no single large cost left | 27 to 30 µs an order, of the 33 that there are |
| Lapsed calls in a reorg | [A failing call's wait for its tag](lapses-in-a-reorg.md#what-stands-in-the-way) | Without it the same load took 1.7 s, and [sound exits failed](bug-1000-an-exit-loses-its-entry.md). |

The one known way past the first is an EVM in the executor, which is a new design.
