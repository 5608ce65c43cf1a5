# Three regions

**The question for separate machines.** Does a cascade of ten times the size hold across three regions, when the leader's region loses power at its peak? Does its distant backup then restore whole, with no second trade?
And are the needless elections under large cascades, and the collapse of guarded `T10`, Kestrel's or the host's? One shared machine cannot tell, since runs there have been starved, and it cannot lose unsynced writes.

**The answer.**

- **It holds.** Five runs at full size had clean audits, three of them with the fault. A new leader served 0.4 to 0.5 s after the cut, but in one run it resigned at once, and the next served after 1.6 s.
- **At first it held slowly:** the p99 doubled, to 333 s. That was [bug 1080](bug-1080-distance-taken-for-a-queue.md). With its fix the p99 is 146 and 171 s with the fault, and 147 s without. The benchmark's floor is 92 s.
- **The restore lacked nothing that the backup had reached, and no key traded twice.** Trading resumed 7 minutes after the loss, and 4 of those were the client's replay.
- **The elections need both.** Each of three came while the host took about half of the leader's cores. But no core or disk stood still. Kestrel's own work, at half speed, passed the 625 ms after which a leader resigns.
- **`T10` is Kestrel's lack of room.** A quiet host leaves the leader's lock 77 to 89% busy, so one that takes a quarter of the CPU tips it over.

## The machines and the load

Each cluster had ten virtual machines on shared hosts, whose speeds differ by up to a factor of two. Regions A and B were 20 ms apart by round trip, A and C 60, and B and C 80.
They held 2, 2 and 1 stores, each on a machine of its own, and one machine each with a signer and eight executors. The backup was 150 ms from all three, and wrote to its own disk.
One machine of 8 cores, 2 ms from every region, ran the chain and the load. Its providers add their usual 30, 70 and 150 ms.
Clusters X and Y gave a store 4 cores and a region's executors 8. Cluster Z had half of that, on quieter hosts.

The load was `R4`'s on Base, guarded, at default settings: a million stops rest, and one move fires 112,790. A tenth of those find their position gone, and 12 urgent orders come each second for 188 s.
The benchmark was changed so that it failed no node, provider or block, and left the other stops resting. It also wrote out each order's times, and its audit read more keys at once. None of that is committed.

About 50 s after the move the leader's region was cut off, and then lost power and its unsynced writes. It came back 40 s later.
Every machine recorded its stolen CPU time, a probe's fsyncs, and how late a real-time process woke on each core.

## The cascade

Waits run until a block. Each column is one run, with seed 9201. The second build is a draft of 8139cc31 that logged each batch, and it also has the quicker firing.

| | daa4a8d3 | daa4a8d3 | Draft | Draft | 02cc0e2e |
|---|---|---|---|---|---|
| Cluster, and the region lost | X, none | Y, A | Z, none | X, B | Z, A |
| **Stops' p50 / p99, s** | 90 / **166** | 231 / **333** | 74 / **147** | 95 / **171** | 78 / **146** |
| Urgent p50 / p99 / longest, ms | 507 / 1,036 / 2,163 | 601 / **2,645** / 2,931 | 531 / 1,143 / 1,754 | 744 / **2,056** / 3,615 | 624 / **1,841** / 2,857 |
| The longest urgent wait at the fault, ms | | 2,842 | | 3,615 | 2,857 |
| All had fired, s | 3 | 7 | 2 | 1 | 2 |
| From the cut until a leader served, s | | 0.5 | | 0.5, and again at 1.6 | 0.5 |
| Needless elections | 0 | **1** | 0 | **1** | 0 |
| The region's stores voted again after, s | | 13 and 20 | | 13 and 14 | 9 and 17 |
| The backup's lag, mean / worst, s | 1.1 / 1.8 | 1.0 / 3.0 | 1.1 / 2.0 | 1.1 / 2.0 | 1.1 / **7.0** |
| A store's memory, leader / follower, GiB | 4.1 / 2.8 | 3.3 / 2.7 | 4.1 / 2.9 | 3.7 / 2.8 | 3.8 / 2.8 |
| Cores stolen from a store, least to most | 0.4 to 1.1 | 0.1 to 2.2 | 0.1 to 0.3 | 0.1 to 1.0 | 0 to 0.3 |

In each, 103,542 orders confirmed, 226 hostile ones reverted and 898,489 still rested. There was no no-op, and no lane stood at one nonce for over 2.2 s.
The fault cannot be free, so the last column's equal p99 only shows how much runs vary. The providers' gas would allow 104 s, at 770,000 on each of two.

Four shorter runs, on the same machines:

| Build, seed | What | Result |
|---|---|---|
| daa4a8d3 with the log, 9202 | 40,000 stops on Z, and A is lost | From 850 a second to 170. It was stopped before its audit. |
| Draft, 9202 | The same, but the leader was in B and stayed | From 820 to 720. The p99 was 51 s, and the audit clean. |
| 8180b9fe, 9203, on X and on Y | Full size, and B is lost with 90,000 to 100,000 queued | A leader served after 0.43 and 0.41 s, and none resigned. Both were stopped 24 s later, with no audit. |

**Still missed.**

- **Urgent orders** miss `R4`'s 1.5 s when a region is lost. Those that fall due at the cut wait about 3 s, of which the election is 0.5. The rest was not traced.
- **The backup** was once 7 s behind, where its benchmark allows 5. That fits a read from a store that had fallen silent, since its lag rose for 6 s and then dropped at once.
  While a million stops were saved in under a minute, it was up to 9.8 s behind.

## The restore

This used Y's backup, at daa4a8d3, after its audit. A second move fired 22,925 more stops. After 15 s, in the middle of that cascade, all five stores were cut off and lost their power and their directories. The steps were those of [recovery.md](../docs/recovery.md).

| Step | Seconds |
|---|---|
| Copying the backup's 109 MiB over 150 ms | 7 |
| `restore`, which made 323 MiB | 44 |
| From the stores' start until the shard served, and until all five voted | 26, 36 |
| The fence, with blocks made up to 80 times as fast as usual | 66 |
| My reading of every key, beside the fence | 76 |
| `replay` of 900,745 orders by one client, until the stores had heard them. It spent 22 s reading its files. | **248** |
| `recover resume` | 0.3 |
| **From the loss until the chain was active** | **424** |

A program outside the audit read all 1,002,257 keys before the loss, after the restore and at the end, and counted the venue's trades in the chain's logs.

- The backup reached to within 0.6 s of the cut. Before any replay, every key was there with the same terms and time of acceptance, and every order that had ended had the same end.
- The stores had lost 181 orders' signatures. The recovery found all by their marks, and confirmed them.
- At the end 126,467 keys had traded, each once, and exactly those were confirmed. In no market did a stop rest above one that had traded.

The replay is the largest step, at 4,000 orders a second from one client. On Base itself the fence would take 40 minutes or more, and hide it.

## The needless elections

Each leader resigned with "its state machine has stalled". The host's figures are for the second before.

| Build, and when | Cores stolen | Longest pause; fsync | What the leader did |
|---|---|---|---|
| daa4a8d3 on Y, 4.5 s into the firing | 2.0 of 4 | 23 ms; under 20 ms | It fired stops, during a collection that took 2.5 s of CPU. [Bug 1020](bug-1020-a-firing-on-a-starved-host.md) |
| The draft on X, 0.7 s after it began to lead | 1.7 of 4 | Under 20 ms; 21 ms | It reviewed 80,000 queued orders, during a collection, and its entries waited for the lock. [Bug 1021](bug-1021-witnesses-in-line-for-the-lock.md) |
| 02cc0e2e on one machine, after all had ended | 3.9 of 8 | Under 40 ms; under 20 ms | The audit was reading, and the lock had been busy for seconds. There was no collection. **Not traced, and not fixed.** |

The last is from the [roomy load](where-the-time-goes.md#pushed-to-its-limits) of 112,790 stops, with every node on one virtual machine. It was the only election in 19 runs, all with clean audits. These are their p99s in seconds, each with the cores that were stolen during its cascade.

| Machine | daa4a8d3 | 02cc0e2e |
|---|---|---|
| 8 cores | 24.9 (0.1), 23.7 (0.1) | 24.3 (0.4), 31.3 (1.9) |
| 8 cores | 29.5 (1.0), 26.5 (0.1) | 23.1 (0.1), 20.1 (0) |
| 8 cores | 26.3 (0.2), 29.9 (1.3) | 22.9 (0.3), 34.3 (2.2) |
| 8 cores | 29.1 (0.5), 27.9 (1.3) | **35.7** (1.6), 23.3 (0.7) |
| 32 cores, and twice 8 of them | 21.5 (1.5), 24.1 (0.2), 22.7 (0.3) | |

One fsync of 3 s, in the run of 26.5 s, deposed nobody, since every store shared that disk. The hosts were quiet during the two runs of 8180b9fe, so those do not show that the fixes stand up to a starved one.

## Guarded T10

Every node ran on one virtual machine of 32 cores, as in the run that took 14 s. The first row had one machine, and the others a second. No run had an election, and every audit was clean.

| Build, seed, length | Cores stolen | Longest pause; fsync, ms | The lock was busy | p50 / p99, ms |
|---|---|---|---|---|
| daa4a8d3, 9101, 120 s | **8.1** | 70; 115 | **0.96** | 34,657 / **58,723** |
| 8180b9fe, 9401, 30 s | 0.6 | Under 20; 68 | 0.88 | 151 / **1,240** |
| daa4a8d3, 9402, 30 s | 0.3 | Under 20; under 20 | 0.83 | 34 / **620** |
| 8180b9fe, 9403, 30 s | 1.2 | Under 20; under 20 | 0.77 | 40 / 161 |
| daa4a8d3, 9404, 30 s | 0.9 | Under 20; under 20 | 0.89 | 42 / **265** |

In the collapse nothing stood still. The leader's lock was full from the first seconds, and carried 21,000 orders a second of the 30,000 offered. So the host sets it off, and the cause is [the leader's cost for an order](leader-at-30000.md).
The short runs show how little room there is: with almost nothing stolen, three of four missed the target of 166 ms. The leader was profiled for 8 s of each, and the first run on each machine had untouched memory. A fifth was stopped as it began.

Three more never started, since the first machine gave outgoing connections the ports that the benchmark takes for its nodes. Later runs took lower ones.
