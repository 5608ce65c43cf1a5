# Running a cluster's processes on one machine

## Nothing outlives the parent

Fault tests kill and pause nodes, and are themselves killed. A paused node cannot watch a pipe or handle a signal, and Linux's
parent-death signal exists nowhere else and follows a thread, not a process. So a one-line shell leads the nodes' process group,
and kills the group when its input closes.

A node that someone restarts from its `argv` is no child, and a recorded process ID may have been reused. Each node therefore
holds a POSIX lock, and the kernel says who holds it.

## Ports

A port taken from the system's ephemeral range can go to an outgoing connection while its node is dead. Ports come from below
that range, in blocks of 32. Listening on a block's first port keeps other clusters off the whole block.

## Threads and garbage: not settled

With 35 processes on one machine, we expected idle threads and frequent collections of small heaps to cost much CPU. So `dev` gives
each node `--cpus`, and each role holds an untouched ballast. Both were then removed in turn: T1 for 10 s, seeds 1 to 3, on 32 cores
that were shared and saturated (load average 89 to 200).

| | Cores used by Kestrel's roles | Peak memory of executors and stores, MiB |
|---|---|---|
| Both | 2.84, 4.27, 3.55 | 3,428, 3,488, 3,152 |
| No `--cpus` | 3.60, 4.29, 3.52 | 3,204, 3,489, 3,163 |
| No ballast | 4.12, 4.11, 3.51 | 2,180, 2,145, 2,176 |

The machine's load moved the figures more than either setting, and a saturated machine leaves no idle core to spin on. All that this
shows is the ballast's price, about 1.2 GiB.

A second trial ran T1 for 15 s, seeds 1 and 2, at a load average of 24 to 49. Commit 087daa4 has the switch for the ballast.

| | Cores used by Kestrel's roles | p99, ms | Peak memory of executors and stores, MiB |
|---|---|---|---|
| Both | 5.06, 6.06 | 45, 27 | 3,563, 3,416 |
| 32 threads for every node | 6.72, 6.02 | 37, 38 | 3,599, 3,454 |
| No ballast | 5.45, 6.39 | 50, 62 | 2,099, 2,132 |

Without the ballast, both seeds took about 0.35 more cores and had a longer p99. That is less than one setting varies from run to run,
so neither benefit is proven at T1. Both stay until they are measured on a quiet machine.
