# The end of a stall of finality

**The problem.** With 600,000 orders waiting for finality a store took 1.6 GB, and up to 3.3 GB as they ended. `H4` reproduced it: 1,582 MiB, and then 2,695.

The stall itself is bounded, since all but 256 MiB of its orders wait on disk. Heap profiles gave the rest three causes:

1. An order that ends stays in memory, in two versions, until a checkpoint has it. They ended at 256 an entry, up to 150,000 a second, and a checkpoint came after 5 s or 300,000.
2. The collector doubles whatever is live, and counts as live what is allocated while it marks.
3. Reading each order once filled Pebble's cache of 512 MiB, which is outside the heap.

## What each change gains

`BenchmarkEndOfAStall` ends 600,000 orders on one store, with 1,000 entries a second. Growth is its peak after over its peak before, 1.6 GB. Each is one run on a busy machine, and the phase of the collector moves it by about 0.1.

| | Growth | Seconds |
|---|---|---|
| Before | 1.56 | 3.9 |
| A cache of a sixteenth of the state, and 48 MiB at least | 1.42 | 4.2 |
| A checkpoint for each 10,000 that leave a long backlog | 1.44 | 4.0 |
| Both | 1.37 | 4.5 |
| Both, and twice the evictions in each entry | 1.39 | 4.4 |
| 25,000 a second | 1.34 | 23 |
| That, and the cache | 1.08 | 23 |
| That, and the checkpoints | 1.06 | 23 |
| **All three,** in three runs | **1.05, 1.06, 1.04** | 23 to 25 |

**Wrong guesses.** I took evictions to lag, and they did not, so that change is gone. And I hoped to leave the ledger's rules alone: `H4` gave 1.09 without a pace, but only because its starved machine made few entries.
An earlier round of the four paced rows, whose labels were mixed up, gave 1.04, 1.11, 1.27 and 1.39. So neither pair is enough every time.

**The pace is the ledger's,** from version 8, since every store must end the same orders in the same entry. It goes by the entries' times, which takes one field.
A smaller count for each entry would need none, but across regions there are 30 entries a second and not 1,000, and a backlog would then last a quarter of an hour.
It applies only while over 100,000 orders wait, on top of two for each new order, so no load outruns it. The chain with the fewest goes first.

**The cost.** The last of 600,000 is confirmed 19 s later, after a stall of minutes or hours. With the smaller cache an order takes about a tenth longer to end.

Two million orders took 1,649 MiB as they waited, and grew by 1.04. So a longer stall takes little more.

## With a whole cluster

`H4` at T1's own load needs more cores than there were. These runs had one store, and four cores of a busy machine for everything. Each is one run.

| Orders | Stalled, MiB | Growth |
|---|---|---|
| 5,000/s, before the pace was added | 1,561 | 1.09 |
| 7,000/s with `--bare`, twice | 1,705 and 1,837 | **1.14** and 1.07 |
| 6,000/s, which overloaded it, and was stopped | 1,893 | **1.18**, as its queue grew by 40,000 |

**So the target is met on a store alone, and not in every run of a cluster.** Bare orders are smaller, and fill their 256 MiB only at about 500,000. In the second of those runs the heap was still growing into the collector's goal
as the stall ended, and that goal only fell afterwards, from 2,007 MiB. The first was not traced.
