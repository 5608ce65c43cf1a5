# Where the time goes

`kestrel bench --trace` [follows each order](../internal/lab/bench/README.md#where-the-time-goes) through the nodes. Times are milliseconds from the block that moves the price. The chain is the model of Base, behind three ordinary providers, and a signature takes 100 ms.
Every case has its full size: 11,279 stops at default settings, 5 stores, 3 signers, 24 executors and 16 keys. Every audit behind these tables was clean, and no order was lost.

**`R2` is bound by its providers' gas, and takes 1.08 to 1.29 times the least that this allows. Kestrel's machines mostly wait.** [The third table](#the-third-table) is version 8's last, [version 9 has its own](where-the-time-goes-in-version-9.md), and [the last section](#what-stands-in-the-way) says what is left. The first two are from before [bug 733's fix](cascade-figures.md#with-each-members-whole-trial-alone).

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

## What was changed

The next question for separate machines was what each change gains by itself. Each machine ran the builds in turn.

| Change | Gain | Verdict |
|---|---|---|
| [A few lanes fill the window on gas](bug-664-few-keys-one-carrier-each.md) | Four roomy shards 21.7 to 8.4 s, and `R2` with four keys 26 to 14 or 16 s | Kept |
| [Urgent stops fire first](bug-665-an-urgent-stop-fires-last.md) | They no longer wait for a firing of seconds. Only the simulation shows that. | Kept |
| [A listing's large checkpoint goes straight to files](bug-666-a-listing-deposes-the-leader.md) | Needless elections in none of eight runs, from eight of nine | Kept |
| 1,000 stops to an operation (63dfa97d) | The first send 40 to 90 ms sooner, and the same p99. A large move fires half as fast. | Dropped |
| A slow carrier does not halve the window on orders (2acffaae) | Batches of 234 for 113. Roomy took 19.5, 20.1 and 23.3 s, against 20.1, 19.7 and 23.7. | Dropped |

My first comparison was of little use. The hosts withheld up to 645 s of CPU from a run, and the old build always ran first, on untouched memory. Later ones wrote 14 GiB beforehand and rotated the builds.
Three of its runs failed the audit, by a new rule on the time at which an order's story says that it was included. That was mended apart from this work, and no later run here failed.

I had taken roomy runs for Kestrel's limit, until their tables of blocks showed full blocks that came late. A simulated chain needs about 200 µs for an order, on one thread. `--burn` has since read cheaper conditions, so its orders take 141,000 gas for 170,000, and the floors below differ from those above.

## The second table

This is c2f2b41b, on the same layout and seeds, and other machines. A check now also runs each member alone, so it takes about 3.5 times a carrier's gas on each of two providers.
**`R4`'s worst run is not clean:** its host withheld 180 s of CPU, against 113 and 8 s for the others.

| | `R2`, guarded | `R4`, with faults at the peak | `R1`, plain |
|---|---|---|---|
| **p99 wait** | **11,496** (11,478, 11,092) | **19,259** (16,891, 14,453) | **202,805** |
| **The limit** | **9,400** | **About 12,500** | **128,000** |
| How it is counted | As above. The providers' gas would allow 8,800. | Blocks would allow 8,800. But from the peak at 4,700, about 6,700 stops are left for two providers, which check 860 a second. | As above |
| Over the limit | 1.22 | 1.54 | 1.58 |
| **Orders: 50% / 90% / last** | | | |
| Fired | 248 / 341 / 341 | 206 / 355 / 355 | 187 / 240 / 240 |
| Handed out | 5,213 / 9,622 / 10,689 | 10,352 / 17,571 / 18,909 | 100,876 / 184,006 / 203,784 |
| Checked | 5,421 / 9,855 / 10,905 | 10,643 / 17,817 / 19,166 | 101,051 / 184,250 / 204,474 |
| Signed | 5,523 / 9,958 / 11,007 | 10,746 / 17,918 / 19,267 | 101,152 / 184,353 / 204,575 |
| Journaled | 5,532 / 9,975 / 11,016 | 10,780 / 17,923 / 19,271 | 101,170 / 184,361 / 204,580 |
| Sent | 5,552 / 9,998 / 11,060 | 10,864 / 17,967 / 19,309 | 101,212 / 184,435 / 204,617 |
| In a block | 6,286 / 10,660 / 11,636 | 11,176 / 18,055 / 19,453 | 101,408 / 184,604 / 204,802 |
| **Machines or lanes: 50% / 90% / last** | | | |
| Price block seen, by 24 executors | 64 / 104 / 116 | 76 / 110 / 119 | 58 / 121 / 128 |
| Its prices reach the leader | 104 | 100 | 122 |
| Handed out, to 15 or 16 lanes | 10,409 / 10,668 / 10,689 | 18,605 / 18,857 / 18,909 | 203,625 / 203,733 / 203,784 |
| Checked | 10,556 / 10,846 / 10,905 | 18,901 / 19,125 / 19,166 | 203,955 / 204,434 / 204,474 |
| Signed, by 3 signers | 10,947 / 11,007 / 11,007 | 19,226 / 19,267 / 19,267 | 204,519 / 204,575 / 204,575 |
| Journaled | 10,674 / 10,955 / 11,016 | 19,008 / 19,230 / 19,271 | 204,062 / 204,539 / 204,580 |
| Sent | 10,734 / 10,994 / 11,060 | 19,052 / 19,266 / 19,309 | 204,099 / 204,597 / 204,617 |
| In a block | 11,265 / 11,636 / 11,636 | 19,259 / 19,453 / 19,453 | 204,207 / 204,603 / 204,802 |
| **One order, since its phase before: typical / slowest 1%** | | | |
| In the leader's queue | 4,965 / 10,307 | 10,146 / 18,355 | 100,690 / 202,074 |
| Its checks | 223 / 306 | 251 / 4,639 | 180 / 1,652 |
| Its signature | 103 / 116 | 102 / 124 | 101 / 116 |
| Its commit | 8 / 15 | 20 / 205 | 8 / 28 |
| Its send | 39 / 71 | 40 / 111 | 41 / 114 |
| In the pool | 666 / 1,111 | 184 / 1,106 | 85 / 204 |
| **Until 90% had landed, in % of one core: computing / in the kernel / syncing** | | | |
| The leader | 19.4 / 10.0 / 9.2 | 14.4 / 8.4 / 25.3, for each of two | 12.5 / 6.0 / 3.7 |
| Another store | 10.5 / 10.9 / 14.0 | 5.4 / 7.6 / 29.7 | 6.2 / 8.4 / 9.0 |
| A signer | 1.8 / 2.6 / 0 | 1.6 / 1.9 / 0 | 1.5 / 1.7 / 0 |
| An executor | 2.2 / 2.4 / 0 | 1.9 / 2.2 / 0 | 1.9 / 1.6 / 0 |
| **The lanes' time until then, in %** | | | |
| Idle, since the next blocks are spoken for | 38.1 | 6.5 | 1.1 |
| Idle for the providers: the window on gas, or quotas | 7.1 | 46.5 | 75.2 |
| Idle for other things | 2.6 | 4.7 | 0.1 |
| Waiting for a check's answers | 32.5 | 22.9 | 13.3 |
| In a check that came to nothing | 0 | 4.3 | 1.3 |
| Waiting for signatures | 16.7 | 10.1 | 7.5 |
| Sending between nodes | 1.9 | 1.3 | 0.9 |
| Waiting for the commit | 1.1 | 3.7 | 0.5 |
| **The blocks' gas, in %: ours / others' / empty** | 78.5 / 16.5 / 5.1 | 44.7 / 18.8 / 36.4 | 8.4 / 16.6 / 75.0 |

**Why the last were last.** In all three they waited for others, with 1.0 to 1.05 checks each, and the lanes finish within 0.6 s. In `R2` that was for blocks, and in `R1` for quota.
**In `R4` it is now for the providers' gas.** Lanes stand idle for that window for 42 to 47% of the time in all three runs, where they did for 9% before.

| Load, on 8 cores | p99, s | Floor | Runs, and what binds |
|---|---|---|---|
| Ten times the stops | 107.1 | 100.1 | One. Blocks. |
| The same on Arbitrum, in an earlier build | 318.3 | 318.5 | One. `max_fee_lift` keeps lanes idle for 74% of the time. |
| Ten times `R9`; ten times `R4`, in earlier builds | 110.9; 130.9 | 95.9; 87.3 | One each. The providers' gas and blocks. `R4`'s urgent p99 was 1.35 s. |
| Three chains: Base, Arbitrum, Ethereum | 14.5, 17.8, 72.0 | 10.7, 15.5, 60.5 | One. The window on gas, with three simulated chains on a host that withheld 84 s. |
| One market; one tag | 11.3; 11.7 | 10.5; 10.9 | One each. Blocks. |
| Four keys | 15.7 | 10.7 | One. Three lanes, busy for 97% of the time. |
| `R8`'s crowd fires with the cascade | **22.7** | 10.7 | One. Sifts take the providers' gas, and the window holds lanes for 58% of the time. |
| Ten times the gas, 40,000 stops | 24.2 | 3.7 | One. The providers' gas, which allows about 22 s. |
| Roomy | 19.9 to 21.3 | 17.5 to 18.1 | Eight. The window's growth at first, and then blocks. |
| Roomy, on four shards | **37.3** | 18.1 | One, with 20 stores on the 8 cores, and three elections during the firing. Not traced further. |

The run beside a million stops had landed its cascade, but was cut off during its audit, so it gives no figure.

## The third table

This is `R2` at a4b84120, where a member runs four times on each of two providers, after [the savings in that](gas-of-a-check.md). It ran at full size on eight cores of one busy machine, since separate ones had changed nothing. Those cores were its own, but their caches and memory were not.
Each run followed one of the build before those savings, which took 13,059, 13,262 and 13,241.

| Seed, and the machine's load average | 2846117530, 49 | 917354201, 109 | 3301928476, 138 |
|---|---|---|---|
| **p99 wait** | **12,450** | **13,029** | **14,847** |
| **The limit** | **11,500** | **11,500** | **11,500** |
| Over the limit | 1.08 | 1.13 | 1.29 |
| The benchmark's floor, which counts only blocks | 10,500 | 10,100 | 10,700 |
| **Orders: 50% / 90% / last** | | | |
| Fired | 163 / 227 / 227 | 152 / 202 / 202 | 166 / 218 / 218 |
| Handed out | 6,038 / 10,784 / 12,030 | 6,396 / 11,389 / 12,617 | 7,783 / 12,802 / 14,479 |
| Checked | 6,346 / 11,114 / 12,730 | 6,720 / 11,703 / 12,862 | 8,024 / 13,477 / 14,724 |
| Signed | 6,447 / 11,215 / 12,831 | 6,822 / 11,805 / 12,963 | 8,124 / 13,578 / 14,826 |
| Journaled | 6,451 / 11,218 / 12,834 | 6,825 / 11,806 / 12,965 | 8,127 / 13,580 / 14,829 |
| Sent | 6,470 / 11,235 / 12,871 | 6,842 / 11,823 / 13,002 | 8,144 / 13,598 / 14,846 |
| In a block | 6,867 / 11,460 / 13,009 | 7,070 / 12,048 / 13,219 | 8,254 / 13,660 / 15,022 |
| **Machines or lanes: 50% / 90% / last** | | | |
| Price block seen, by 24 executors | 59 / 109 / 117 | 61 / 103 / 110 | 69 / 114 / 116 |
| Its prices reach the leader | 98 | 112 | 100 |
| Handed out, to 15 lanes | 11,743 / 12,005 / 12,030 | 12,331 / 12,592 / 12,617 | 14,200 / 14,457 / 14,479 |
| Checked | 12,068 / 12,514 / 12,730 | 12,506 / 12,767 / 12,862 | 14,445 / 14,699 / 14,724 |
| Signed, by 3 signers | 12,615 / 12,831 / 12,831 | 12,868 / 12,963 / 12,963 | 14,801 / 14,826 / 14,826 |
| Journaled | 12,172 / 12,619 / 12,834 | 12,610 / 12,871 / 12,965 | 14,551 / 14,803 / 14,829 |
| Sent | 12,209 / 12,637 / 12,871 | 12,648 / 12,905 / 13,002 | 14,577 / 14,821 / 14,846 |
| In a block | 12,450 / 12,807 / 13,009 | 12,868 / 13,029 / 13,219 | 14,847 / 15,022 / 15,022 |
| **One order, since its phase before: typical / slowest 1%** | | | |
| In the leader's queue | 5,876 / 11,707 | 6,245 / 12,324 | 7,616 / 14,058 |
| Its checks | 301 / 700 | 260 / 820 | 256 / 1,355 |
| Its signature | 102 / 103 | 101 / 104 | 101 / 105 |
| Its commit | 3 / 8 | 2 / 11 | 3 / 8 |
| Its send | 37 / 49 | 18 / 51 | 18 / 70 |
| In the pool | 231 / 566 | 163 / 275 | 167 / 312 |
| **Until 90% had landed, in % of one core: computing / in the kernel / syncing** | | | |
| The leader | 18.7 / 8.8 / 4.3 | 18.0 / 7.2 / 4.2 | 18.2 / 7.9 / 3.7 |
| Another store | 8.2 / 5.6 / 3.8 | 7.5 / 4.9 / 3.7 | 7.2 / 5.1 / 3.4 |
| A signer | 1.8 / 1.5 / 0 | 1.8 / 1.3 / 0 | 1.9 / 1.3 / 0 |
| An executor | 2.2 / 1.0 / 0 | 2.0 / 0.9 / 0 | 2.0 / 1.0 / 0 |
| **The lanes' time until then, in %** | | | |
| Idle, since the next blocks are spoken for | 0 | 0 | 0 |
| Idle for the window on gas | 42.6 | 46.2 | 51.1 |
| Idle, since no order is due | 1.4 | 1.3 | 1.2 |
| Waiting for a check's answers | 40.0 | 35.5 | 29.8 |
| In a check that came to nothing | 0.8 | 2.4 | 5.1 |
| Waiting for signatures | 14.5 | 13.9 | 12.2 |
| Sending between nodes, and the commit | 0.8 | 0.6 | 0.6 |
| Checks for an order | 1.02 | 1.03 | 1.09 |
| **The blocks' gas, in %: ours / others' / empty** | 72.2 / 25.2 / 2.7 | 69.2 / 5.0 / 25.8 | 60.1 / 15.5 / 24.3 |

**The limit** is 99% of 11,279 orders, at 770,000 gas on each of two providers, where three run 1,500M a second. It leaves out the 0.2 s until they fire, and the 0.4 s from a check to its block.

**Why the last were last.** They waited for others, 11 to 14 s in the leader's queue, and had 1.00 to 1.15 checks each. The lanes finish within 0.7 s, so there is no slow machine. In the worst run one check in twelve was wasted, and each late one also shrinks the window.

## What stands in the way

1. **The providers' gas.** Lanes wait for it, or for a check, for over four fifths of their time, and never for blocks. The target of about 11.5 s needs 715,000 gas a member. The four calls alone are 608,000, and three readings of the conditions 102,000. [What is left to save](gas-of-a-check.md#not-built) weakens the check, or helps only the model.
   Late checks add up to 2 s, so a steadier window comes next. [A venue's word](declared-reverts.md) removes this limit. A fourth provider should too, and was not tried.
2. **Blocks, a second behind.** Others outbid Kestrel for a twentieth to a quarter of their gas. Less gas an order is the one large gain there.
3. **Calls, for plain orders.** `R1`'s lanes wait for quota for three quarters of the time, at 14 calls an order.
4. **One batch at a time in a lane.** That binds only under about five keys a shard, of which one is kept for urgent orders.
5. **Firing,** at about 20 µs a stop on the leader's one thread.

**Not reached:** a cascade in which Kestrel's own cores bind. At 5,300 orders a second the leader held its lock for 39% of the time, which puts one shard's limit near 14,000. One simulated chain cannot fill blocks that fast.
