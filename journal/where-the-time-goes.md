# Where the time goes

`kestrel bench --trace` [follows each order](../internal/lab/bench/README.md#where-the-time-goes) through the nodes. Times are milliseconds from the block that moves the price. The chain is the model of Base, behind three ordinary providers, and a signature takes 100 ms.
Every case has its full size: 11,279 stops at default settings, 5 stores, 3 signers, 24 executors and 16 keys. Every audit was clean, and no order was lost.

**The question for separate machines.** On one machine, 33 processes share their cores, a disk and a loopback. Does a network, or a leader with a machine of its own, change where the time goes?
And which limit comes first at ten times the cascade, with more gas, beside a million stops, with one hot tag or market, and on four shards? The machine at hand was too busy to time those.

## The first table

This is 39e57958, before [bug 594's fix](bug-594-parts-of-shared-work.md) made checks dearer. `R2` and `R1` ran on nine virtual machines with round trips of 2 ms: five of 2 cores for the stores, three of 4 for a signer and eight executors each, and one of 8 for the chain.
`R4` ran on one of 8 cores, since the benchmark must kill its nodes. `R2` and `R4` are the worst of seeds 6101 to 6103, and `R1` had one run. The machines' speeds differ by up to a factor of two.

| | `R2`, guarded | `R4`, with faults at the peak | `R1`, plain |
|---|---|---|---|
| **p99 wait** | **11,278** (11,266, 10,668) | **14,073** (12,474, 11,858) | **206,603** |
| **The limit** | **9,400** | **8,800** | **128,000** |
| How it is counted | 99% of the orders at 161,277 gas fill 46 blocks of 40M. The first that any can reach is the second, at 400. | The same for 10,129 orders at 164,997 gas, and a block of urgent ones. The faults cost nothing. | The providers give 30,000 units a second, and following takes 5,200. An order takes 284 at the target's ten calls. The chain alone would allow 18,800. |
| Over the limit | 1.20 | 1.60 | 1.61 |
| The benchmark's floor, which leaves others a tenth | 10,700 | 9,900 | 19,500 |
| **Orders: 50% / 90% / last** | | | |
| Fired | 251 / 286 / 286 | 149 / 197 / 197 | 270 / 306 / 306 |
| Handed out | 4,992 / 9,376 / 10,427 | 6,253 / 11,228 / 13,521 | 102,322 / 187,871 / 208,422 |
| Checked | 5,176 / 9,489 / 10,576 | 6,694 / 12,461 / 14,212 | 102,416 / 188,056 / 208,514 |
| Signed | 5,278 / 9,591 / 10,676 | 6,796 / 12,564 / 14,313 | 102,515 / 188,157 / 208,613 |
| Journaled | 5,284 / 9,597 / 10,684 | 6,800 / 12,569 / 14,317 | 102,521 / 188,159 / 208,619 |
| Sent | 5,303 / 9,615 / 10,723 | 6,837 / 12,606 / 14,394 | 102,560 / 188,200 / 208,700 |
| In a block | 6,041 / 10,258 / 11,415 | 7,065 / 12,840 / 14,404 | 102,606 / 188,203 / 208,804 |
| **Machines or lanes: 50% / 90% / last** | | | |
| Price block seen, by 24 executors | 58 / 115 / 118 | 74 / 110 / 117 | 88 / 113 / 130 |
| Its prices reach the leader | 196 | 97 | 223 |
| Handed out, to 15 or 16 lanes | 10,210 / 10,409 / 10,427 | 13,212 / 13,502 / 13,521 | 208,070 / 208,287 / 208,422 |
| Checked | 10,297 / 10,525 / 10,576 | 13,628 / 13,722 / 14,212 | 208,236 / 208,461 / 208,514 |
| Signed, by 3 signers | 10,627 / 10,676 / 10,676 | 13,781 / 14,313 / 14,313 | 208,562 / 208,613 / 208,613 |
| Journaled | 10,410 / 10,634 / 10,684 | 13,732 / 13,827 / 14,317 | 208,341 / 208,562 / 208,619 |
| Sent | 10,450 / 10,658 / 10,723 | 13,770 / 13,895 / 14,394 | 208,372 / 208,641 / 208,700 |
| In a block | 11,063 / 11,278 / 11,415 | 13,864 / 14,073 / 14,404 | 208,405 / 208,804 / 208,804 |
| **One order, since its phase before: typical / slowest 1%** | | | |
| In the leader's queue | 4,741 / 9,925 | 6,104 / 13,041 | 102,052 / 205,992 |
| Its checks | 183 / 326 | 185 / 2,352 | 180 / 2,600 |
| Its signature | 102 / 106 | 101 / 103 | 101 / 105 |
| Its commit | 5 / 11 | 4 / 22 | 5 / 11 |
| Its send | 38 / 82 | 37 / 286 | 39 / 170 |
| In the pool | 725 / 1,240 | 420 / 2,180 | 84 / 203 |
| **Until 90% had landed, in % of one core: computing / in the kernel / syncing** | | | |
| The leader | 13.8 / 7.0 / 7.2 | 12.1 / 6.6 / 11.5, for each of two | 10.6 / 4.9 / 2.8 |
| Another store | 7.0 / 4.8 / 6.8 | 6.4 / 5.2 / 11.8 | 4.3 / 4.6 / 3.9 |
| A signer | 2.2 / 1.5 / 0 | 1.8 / 1.4 / 0 | 1.4 / 1.2 / 0 |
| An executor | 2.2 / 1.1 / 0 | 1.9 / 1.1 / 0 | 1.9 / 0.8 / 0 |
| **The lanes' time until then, in %** | | | |
| Idle, since the next blocks are spoken for | 49.1 | 17.0 | 0.5 |
| Idle for the providers: the window on gas, or quotas | 2.9 | 19.1 | 77.1 |
| Idle for other things | 2.5 | 15.2 | 0.2 |
| Waiting for a check's answers | 25.8 | 25.5 | 12.6 |
| In a check that came to nothing | 0.7 | 6.7 | 1.6 |
| Waiting for signatures | 17.2 | 15.3 | 7.2 |
| Sending between nodes | 1.2 | 0.5 | 0.5 |
| Waiting for the commit | 0.7 | 0.7 | 0.3 |
| **The blocks' gas, in %: ours / others' / empty** | 80.5 / 15.4 / 4.1 | 65.5 / 21.3 / 13.1 | 8.2 / 16.6 / 75.1 |

Time in the kernel is mostly sending and waking threads. The rest of each node's time is waiting, and the lanes' rows say for what. A lane without room is counted as idle for quotas, though in `R4` some had lost their holders.

**Why the last were last.**

- **`R2`: they waited for others.** The last tenth had one check each, like the rest, and each later step took them as long. They stood 9.5 s in the queue, for room in blocks. The lanes finish within 0.4 s of each other, so there is no slow machine. Of the 1.9 s over the limit, others' gas takes 1.7.
- **`R4`: a fault.** The last tenth had 1.5 checks each, which took 842 ms in all. With the nearest provider cut to a tenth, a large check needs both far ones: 469 verdicts said that too few endpoints had tried a limit, and 91 that a carrier's run came too late.
- **`R1`: they waited for quota.** An order makes 14.4 calls, and blocks are three quarters empty. [Its own calls](plain-overhead.md) are about 11 of those.

**Separate machines changed nothing.** Seed 6101 took 11,266 on nine and 11,277 on one. No node computes for more than a fifth of one core, and sending and commits are 2% of a lane's time.

## Pushed to its limits

One run each of the same build, on a virtual machine of 8 cores, with seed 6101. *Roomy* is `--burn --room 5 --providers 10` and 112,790 stops.

| Load | p99, s | Floor | What binds |
|---|---|---|---|
| Ten times the stops | 106.5 | 100.1 | Blocks, which are 99.1% full. Firing takes 2.3 s. |
| Three chains at once: Base, Arbitrum, Ethereum | 11.7, 16.5, 72.0 | 10.7, 15.5, 60.5 | Blocks |
| Beside a million stops | 11.25 | 10.7 | Blocks |
| One market; one tag | 11.2; 11.6 | 10.5; 10.9 | Blocks |
| Four shards | 11.6 | 10.7 | Blocks |
| Ten times the gas, 40,000 stops | 30.0 | 4.3 | The providers' gas, which allows about 18 s. A ninth of the lanes' time goes to late checks. |
| Roomy | 29.3 | 21.7 | For 3.8 s the firing and the windows. Then the simulated chain, which makes a quarter of its blocks late. |
| Roomy, 500,000 stops | 125.7 | 94.3 | The same. **Firing takes 13.4 s,** and a store 3.6 GB. |
| Roomy, on four shards | **59.9** | 21.7 | **A shard's four lanes, with one carrier each at a time** |

**Five of six runs with 112,790 stops and more gas had needless elections,** mostly once all had ended.

**The next question for separate machines** is what each change below gains by itself, on machines that run nothing else.
