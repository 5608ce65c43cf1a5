# Where the time goes in version 9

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
