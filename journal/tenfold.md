# Ten times the load, and the tails

**Problem.** At 30,000 orders/s (T10) version 5 had a p99 of 6 to 12 s, where the first release had 0.08 to 1.7 s. The targets are 100 ms, 5,000 guarded orders/s a core, and 60,000/s on one shard.

**Result. All three are still missed.** One shard carried 20,000 orders/s at a p99 of 50 to 81 ms. It was full at 28,000/s on a slow host, and would be near 35,000 on the others, because its leader's lock is then always held. T10 lies on that edge, so the host's speed decides between 0.2 s and 10 s.

Runs marked *quiet* had a virtual machine of 32 AMD EPYC cores to themselves. Each group of them had another host, so only rows of one group compare. They lasted 8 to 20 s, not T10's 120.
The others shared 8 busy cores, and ran two builds at the same moment unless they say otherwise. Every audit of Kestrel was clean.

## Whose time it is

Cores at 30,000/s, quiet:

| | Chains | Generator | Stores | Executors | Signers | p50 / p99, ms |
|---|---|---|---|---|---|---|
| Group 1: `rig`, at 36cc57e9 | 9.5 to 10.2 | 10.3 to 11.0, with the stand-in | | | | 7 / 524, 4 / 38, 4 / 42 |
| Group 1: f3cbf1b6 | 10.1 | 2.7 | 6.3 | 4.8 | 1.9 | **5,301 / 16,758**, 162 / 371, 253 / 752 |
| Group 2: e2e524d7, before a rebase | 8.0 | 1.8 | 7.5 | 4.8 | 1.9 | **4,651 / 13,504**, 45 / 238 |
| The same, with half the threads in stores and chains | 7.6 | 1.8 | 7.1 | 4.7 | 1.9 | 49 / 434 |
| The same, guarded | 6.5 | 1.8 | 6.5 | 3.8 | 0.6 | 76 / 227 |
| Group 3, a slow host: 1e7572f9, before a rebase | 7.7 | 3.0 | 7.6 | 5.5 | 1.6 | **8,938 / 21,631**, 802 / 10,593 |
| The same, with the disks in memory | 8.3 | 2.6 | 7.5 | 5.3 | 1.8 | 353 / 4,620 |
| The same, guarded | 6.9 | 3.5 | 6.7 | 5.4 | 0.6 | 762 / 5,421 |

So the lab was half of the CPU, and by itself gives a p99 of 40 ms. The stand-in keeps no keys, so in its slow run 64 of the client's hedges ran twice.

**The first run on each new machine, in bold, collapsed.** The likely cause is that the host backs each page of memory when it is first touched, and a store's heap grows to 2 GB. A [later test](tenfold-spikes.md#the-collapse) bore that out.

My first guesses were the machine's total CPU, and then the one disk that five stores share. The first matters only next, and the second was wrong. A counter of the lock's time, now `kestrel_store_busy_seconds_total`, read 0.96 to 1.0 in every such run of group 3,
also when a sync took 0.3 ms in place of 2.9. Once it is full, refusals and their one-second retries turn a shortfall of a tenth into a p99 of 10 s. That counter should have come first.
Those readings included the backlog's first moments after the load, so they are a little high. At 20,000/s, in group 4, they were 0.56 to 0.62.

The lock is not all. With two shards it was held half the time, and T10 still had 52 / 226 ms, on 25 of the 32 cores. One shard's spikes were [traced later](tenfold-spikes.md#the-spikes).

## What each change gained

| Change | By itself |
|---|---|
| A carrier is rebuilt in `Prove`, into buffers of the right size | `BenchmarkLeader`, guarded: 37.1 to 27.9 µs under the lock, and 24 to 18 KB allocated. A twentieth of that pair's time is the first loser's, below. The buffers alone took the rebuild from 8.1% of the stores' profile to 5.3%. |
| The witnesses' commit is signed and encoded once, outside the lock, and without `fmt` | With 480 lanes at 2,500/s, the lock was held for 0.30 of the time against 0.35. With 48 lanes it is a tenth of that. |
| Guarded submissions share an entry every 8 ms | At 1,500/s on three stores, 0.92 to 0.74 cores, with the same wait until ready. A submit is answered up to 6 ms later. Urgent orders, revisions and a lone client never wait. |
| One copy less of each log entry, and checkpoints' lists sized by the last | Nothing that one pair could show: 0.70 against 0.73 cores |
| The simulator runs a call once for all honest endpoints. Each is still counted, and charged its gas in time. | Chains 10.1 to 8.0 cores, across two groups. Guarded at 6,000/s, in turn: 1.44 to 1.02. |
| The audit reads the load's batches afterwards | Generator 2.7 to 1.8 cores, across two groups |

## What lost, or was not built

| Option | Why not |
|---|---|
| No early hand-out above 10,000 orders/s (198514fd) | The profile promised a sixth of the lock, but most of that work only moved. `BenchmarkLeader` gained 2, 4 and 6%. At 20,000/s, quiet and in turn, the lock read 0.56 and 0.58 against 0.59 and 0.62, and the median wait rose from 23 to 26 ms. Group 3 and the runs with more shards had it. |
| Absorbing an entry's last changes beside the ledger too | 2% better once, and 2 and 4% worse. It was one line, and is not committed. |
| Keeping no calldata in a carrier, since its members have it | A guarded order takes 508 bytes on disk and a plain one 561, so it is no waste there. By the profile it costs under 3% of a store. A bump, and the reorg of a final block, would need every member's old revision. |
| Followers taking the leader's word for a proof | By estimate 3% of Kestrel's CPU, or 7% guarded. A replica would no longer notice that its copy of a call is damaged. |
| A key filter of our own, with one cache line and no lock | 3% of the lock's time, in the one place where a wrong answer runs a key twice |
| Rarer checkpoints | At this rate the bound on unsaved orders sets their pace. |

## The distance from the floor

An order holds the lock for about 29 µs when the machine is this full, and for 35 on the slow host. The ledger is 45% of that, taking in its changes and replying 25%, handing out 16% and reading requests 12%. No function has a tenth.
60,000/s needs 16 µs, and the floor of 125,000/s is the ledger alone on an idle core. Only running the dispatcher wholly beside the ledger would halve it, at [the price given before](order-cost.md#what-limits-a-shard-now).
T11's one shard peaked at 27,948/s on the slow host.

Guarded, Kestrel made 2,734 orders/s a core. That is 365 µs an order against the target's 200, and the five stores alone take 217. Each follower keeps the whole state, for about 37 µs: it applies, proves, collects and writes every order, twice on average.
Guarding saves none of that. Three stores would give about 3,400/s a core by subtraction. The target needs voters that keep only the log.

## Four shards on one machine

T11, guarded, with three stores a shard and steps of 2 s. It is one run, in group 4.

| Offered a second | 36,000 | 41,220 | 47,196 | 54,040 | 61,876 |
|---|---|---|---|---|---|
| p50 / p99, ms | 136 / 372 | 77 / 261 | 94 / 490 | 391 / 937 | 611 / 5,284 |

The peak was 55,767/s. The run averaged 26 cores, of which the chains had 9, and no store averaged over 0.8. The generator was 1.7 s late at its p99. So the machine was full, and the shards' own limit was not seen.

**The question for separate machines:** what does one guarded shard carry when its leader has its cores to itself, and do four carry 3.2 times that?
Nine machines of 8 cores answer the first half: three stores, three chains, two for executors and signers, and one for the load. If that is under 50,000/s, four shards cannot hold 200,000.
Three more stores' machines answer the second half, up to the 85,000/s or so that three simulated chains can take. The whole 200,000/s would need about 43 cores for chains alone.

## The tails

| Case | Result |
|---|---|
| `T3-burst`, quiet | The longest wait was 402 ms with a signer killed, 466 with a holder paused, and 570 and 549 with the leader killed and paused. The other fourteen parts were not run there. |
| T3's kills and pauses, guarded, at 1,000/s | No wait over 422 ms |
| `regions`, at 1,000 to 1,500/s | The slowest urgent order took 3.2, 1.8 and 2.4 s when the leader's region went. |
| The same at 3,000/s, quiet, with the client mended | 1.41 s, of which 0.91 until it was saved. 0.80 s when the nearest region went. None was lost. The usual wait is 170 ms. |
| The same, guarded, at 400/s | 1.45 and 0.50 s. So the limit of 1.5 s holds with little to spare. |
| `overload`, three times 25,000/s, on the slow host | **Missed:** 69% of throughput kept, refusals in 133 ms, recovery in 3 s. The generator was up to 4.7 s late, so it had filled the machine. |
| `starved`, quiet, for 5 s | 93% of throughput kept, at a p99 of 0.9 s, and recovery at once. On the busy cores it kept 23%, and took 3.75 s. |
| `hot` | Run only on the busy cores, where the others' p99 was 116 ms and the hot tag's 135. That shows nothing about 25 ms. |

**The client was most of a region's loss.** While there is no leader every executor is slow, so the hedges went to dead and live ones alike, and used up their budget. A third of the waiting orders then had only dead executors, and got out at one for every ten new requests.
Now a small write moves on for free once all its executors have been silent for 250 ms and a later write has been answered. A cluster that is only slow keeps answering, so its hedges stay bounded.
In a test of 2,000 orders, 276 waited over 400 ms past the election, and now none does. The TypeScript client has no such budget for late hedges, but still spaces them ever wider.

A guarded order waits up to a quarter of a block for company, which is 250 ms on one default chain. So guarded runs cannot meet the p99 of T1, T4 or T12, whatever they cost.
