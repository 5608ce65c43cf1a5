# The roofline: what an order must cost

**Problem.** An order cost about 2 ms of CPU at 3,000/s, where its signature costs 0.03. An idle cluster used 1.3 cores. Go's own profiles were flat, and accounted for
only 0.34 of the idle executors' 0.82 cores, and 2.5 of T1's 3.7.

**Result.** Most of the difference is threads being woken, at about 30 µs each on this virtual machine. Two changes took out the wake-ups that did no work. Idle cores fell from 1.3 to 0.7, and T1's by
a quarter, from 8.3 to 6.1 in the quietest pair of runs. T12's fell from 1.3 to 0.8. **Both rows are still missed, in cores and in p99.**

Every run here lasted 8 s, with seed 1, on 32 cores shared with other work. *Load* is the load average. Above about 45 the waits say nothing, and cores read low, since late
work forms larger batches. Counts are from `perf stat` over the stores, signers and executors. [Performance](../docs/performance.md) has the figures from a quiet machine.

## One order in T1

The floor is reasoned, not measured. It takes T1 as it is defined: one HTTP request an order, five voters, two endpoints, and batches and entries at today's pace, which is about 5 orders a batch and 9 an entry.

| | Cannot be avoided | Measured before | After |
|---|---|---|---|
| Signatures | 1, for 30 µs | The signers' whole CPU is 120 µs | The same |
| Hashes | The digest in the signer, the transaction's hash in each voter, and the token's: about 10 µs | The stores' take 17 µs | The same |
| Bytes | About 1 KB into each voter's log, and a few KB of JSON: under 20 µs to copy and encrypt | Not counted | |
| Round trips | 5, with one sync ([how](early-handout.md)) | Not counted | |
| Syncs | 0.33: a majority, for each entry | 0.1, on a machine so busy that entries were large | Not counted |
| Messages | About 4.5: 2 with the client, 0.4 with the leader, 1.6 for a batch's way round, and 0.5 in Raft | 4.2 writes | The same messages |
| System calls | About 11: a write, a wait and a read for each message that a node sends or takes | 62 | 52 |
| Context switches | About 4 | 35 | 19 |
| CPU | About 0.4 ms | 1.9 to 2.8 ms | 1.5 to 2.0 ms |

T1's 2.8 cores are 0.93 ms an order.

## What Go's profiles did not show

`perf` put 17% of the executors' CPU in the runtime's monitor thread, which Go does not profile, and half of their context switches were its naps. It sleeps while a process is idle. Any ordinary system call wakes it, and it
then polls every 20 µs until the process is idle again. A node is idle between most messages. Likewise, the runtime wakes a second thread for each goroutine that becomes ready, and that thread mostly finds nothing.

## Each change

Each row adds to the one above. Compare only runs of like load.

| Idle | Cores | Executors' | Switches a second | System calls | Load |
|---|---|---|---|---|---|
| Before | 1.33, 1.56 | 0.82, 0.93 | 31,700 | 57,200 | 52 |
| Socket calls that do not wake the monitor (`node/tcp`) | 1.02 | 0.59 | 16,800 | 40,000 | 80 |
| An executor on one thread while it needs under half a core (`node/threads`) | 0.70 | 0.36 | 13,000 | 30,800 | 27 |

| T1 | Cores | Executors' | Switches a second | p50, p99 in ms | RPC requests an order | Load |
|---|---|---|---|---|---|---|
| Before, profiled | 6.66 | 3.66 | | 13.0, 48 | | 48 |
| Before | 5.81, 4.81 | 3.41, 2.89 | 103,600, 82,400 | | 0.59, 0.48 | 71, 90 |
| Socket calls, between those two | 4.16 | 2.23 | 49,200 | | 0.55 | 73 |
| The same, later | 5.51 | 2.74 | 77,500 | 10.6, 20.1 | 0.64 | 27 |
| Pacing only frequent events (`schedule.Pacer`) | 5.10 | 2.54 | 76,800 | 11.0, 27.0 | 0.64 | 30 |
| One thread | 4.47 | 1.81 | 56,300 | 9.8, 17.0 | 0.64 | 30 |

The pacer should change nothing in T1, and the counts agree. Its 0.4 cores are the noise of one run.

| T12 | Cores | p50 in ms | p99 | RPC requests an order | Load |
|---|---|---|---|---|---|
| Before, profiled | 1.02 | 11.5 | 23.6 | | 48 |
| Socket calls | 0.78, 0.73 | 9.9, 10.8 | 17.3, 23.1 | 1.05, 1.04 | 49, 45 |
| Pacing only frequent events | 0.76, 0.73 | 6.3, 8.3 | 14.4, 20.3 | 1.27, 1.28 | 39, 43 |
| One thread | 0.72, 0.83 | 9.5, 8.8 | 20.5, 18.9 | 1.29, 1.30 | 32, 56 |

One thread saved the executors 0.06 cores there. Whether it costs latency is within the noise.

The leader also compared 27 witnesses' names with 27 at each step, which was 2% of the stores' profile. It now does so when a witness is first heard. That was not timed by itself.

**The pacer** lets eight batches or entries go at once after a lull, and paces from half the rate that its interval allows. A plain token bucket would have let T1 rise to the full rate, and was not built.

**One thread** has a price. At first a burst had one core until the next look at the executor's CPU time, up to 200 ms later, and T2 took 465 ms against 340 before. Now 64 orders at once bring every
thread back, and T2 took 301 (one run each, load 13 to 16). So does a look that comes late, since a starved process uses little.

All together, in turn, at a load of 11 to 15. The later build also holds a quarter of an hour of unrelated changes.

| | Cores | Executors' | Stores' | Switches a second | System calls | p50, p99 in ms |
|---|---|---|---|---|---|---|
| T1 before | 8.29 | 4.66 | 3.19 | 117,000 | 249,300 | 11.3, 17.9 |
| T1 after | 6.10 | 2.51 | 3.12 | 55,300 | 152,800 | 12.1, 33.5 |
| T12 before | 1.31 | 0.53 | 0.69 | 18,600 | 35,000 | 10.4, 73 |
| T12 after | 0.81 | 0.21 | 0.51 | 8,600 | 21,500 | 6.8, 12.3 |

T1's p99 is worse in this pair, and was better in the earlier ones. Runs this short cannot say whether one thread lengthens the tail.

## What lost

| Tried | Result |
|---|---|
| 2 ms of timer slack for the monitor thread, set from outside | Idle 1.09 cores against 1.56. On top of the socket change it gains nothing: 0.99 against 1.02. A process cannot set it for that thread without a privilege. |
| Huge pages for the heap, by `madvise` | Page faults fell from 57,000 a second to 2,100, and cores stayed: 4.77 against 4.84. I had expected a tenth. Once the heap has grown, faults are under 3% anyway. |
| One thread for stores and signers, by `--cpus` | T1 3.92 cores against 3.99, both at load 65. T12's p99 was 112 ms against 19, in one run each. A sync or a checkpoint holds the only thread. |

Syncs still wake the monitor, which is 9% of the stores. They must: the collector cannot stop a thread in an unannounced call, so a stalled disk would freeze the whole store.

I left the safeguards' timers alone. The pause watcher must pulse faster than the shortest pause that it has to see, and witnesses that are told less often notice less. Reading the tokens and the configuration again is 8% of an idle executor.

## What limits each row

| Row | Limit | Next |
|---|---|---|
| T1's cores | The stores' 2.3, of which 47% is system calls and the wake-ups in them, and 9% applying entries. Executors spend 27% in `net/http`'s server and 19% in the scheduler. No function is large. | Fewer entries and messages, which T1's p99 pulls against: [entries 4 ms apart](batching.md) saved 1 core. Then two prompt followers instead of three, and commits shown only in messages that go anyway. |
| T1's p99 | An order may wait for a batch's 4 ms and twice for an entry's 2, and Go's timers fire up to 1 ms late. | It trades against the cores. |
| T12's p99 | A trace of the leader showed 1.5 ms for a commit, of which the sync is 0.8. A bunch needs three or four in a row, since each voter syncs one entry at a time. The generator is 2 ms late at p99. Pacing held back 4% of entries. | A quicker disk. [Reading a whole bunch first](leader-traffic.md) took 1 ms off the median. |
| T10, T11, overload | [The leader's one thread](order-cost.md#what-limits-a-shard-now). A backlog drains at the rate that is spare, so the same limits recovery from a freeze. | |
| Separate machines | [The leader's packets](leader-traffic.md), and which machine leads | |

## Tried since

**T12.** A trace of every message, on a machine with other work, had a median of 6.5 ms and a p99 of 11. An order waits for two commits in a row, since its signature names an order that the first creates. Each took 1.2 ms at the median and 4.6 at p99, of which
the sync was 0.7 and 4.0. The generator was 2.0 ms late at p99. One slow sync and the generator already use the target's 6 ms. Proposing the signature right behind its order would save 0.5 ms at the median, and was not built.

**T1.** Two prompt followers instead of three gave 2.24 to 3.28 cores against 2.28 to 3.31, in four pairs at 1,500/s on machines of 8 cores, and no shorter p99. Longer pacing on top of that saved a tenth of the cores
[on separate machines](leader-traffic.md#where-an-orders-time-goes), and raised the median by 3 ms or more. Neither was kept. The cores and the p99 still pull against each other, and both are missed.
