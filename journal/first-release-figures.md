# The first release's figures

These are the runs behind the first release, each with its commit. [docs/performance.md](../docs/performance.md) has today's figures.

The main figure is the **ready wait**: from when a client meant to submit an order until the chain's node holds an includable
transaction for it. [Running the benchmarks](../docs/benchmarks.md) defines the load, the cases and the fields. Unless a row says
otherwise, it is 3,000 orders/s for 60 s on 5 stores, 3 signers, 24 executors and three simulated chains, all on one machine.

T1 to T9 are met on one machine. **T10, T11, overload, and T1 on separate machines are each met in some runs and missed in others.**
**T1 is missed across zones, and was missed while a wiped store caught up.**

## Hardware and method

The machines are virtual, with 32 AMD EPYC cores, 125 GiB and ext4. They ran nothing else, but their hosts had other tenants.
They are slow to touch memory for the first time, so 16 to 50 GiB was written once before the runs.

Each command follows `kestrel bench --case`. Results are the **median / worst of three runs** at default settings, unless a row
says otherwise. Every run had a new seed, and none was dropped or repeated. Every audit on one machine was clean.
The release's code is 42b11e8. It differs from 871ee98 and ea17439 only under overload and for a nonce that blocks for 45 s. Rows of other commits predate
[blocks in parts](block-parts.md) and [smaller log entries](overload.md#7-a-flood-inside-the-log). Rows marked † are from a machine whose memory had not been written first.

## Targets

| Command | Target | Result | Verdict | Commit |
|---|---|---|---|---|
| `T1` | p99 ≤ 25 ms | 16.1 / 16.6 ms | Met | 42b11e8 |
| `T2` | A burst of 12,000 all ready in 500 ms | 240 / 240 ms | Met | 42b11e8 |
| `T3` | Any one node fails: no wait over 1 s | 422 / 423 ms | Met | 42b11e8 |
| `T4` | 2% of sends hang: p99 ≤ 100 ms | 45 / 45 ms | Met | 42b11e8 |
| `T5` | A dropped nonce is cleared in 5 s | 48 / 49 ms | Met | 42b11e8 |
| | Later orders' p99 ≤ 50 ms | 16 / 18 ms | Met | |
| | An underpriced nonce is cleared in 5 s | 2.02 / 2.25 s | Met | |
| | Later orders' p99 ≤ 50 ms | 15 / 16 ms | Met | |
| | One key held for 12 s: all ready 2 s after release | 342 / 368 ms | Met | |
| `T6` | All executors restart: new orders ready in 1 s | 230 / 273 ms | Met | 42b11e8 |
| | All reconciled in 5 s (13,246 to 13,428 were pending) | 2.35 / 2.51 s | Met | |
| `T7` | Fee spike and reorgs: p99 ≤ 1 s | 18 / 19 ms | Met | 42b11e8 |
| | 90% pay under 3 times the least | 1.02 / 1.03 times | Met | |
| `T8` | Slow signing and RPC: rate held, p99 ≤ 250 ms | Held; 153 / 153 ms | Met | 42b11e8 |
| `T9` | 100 million keys stored: p99 ≤ 25 ms | 16.8 / 16.9 ms | Met | 98d093b |
| | A store under 4 GiB | 1,675 / 1,814 MiB | Met | |
| | Both, one run | 15.7 ms; 1,595 MiB | Met | 1c4ee8d |
| `T10` | 30,000/s for 2 min: p99 ≤ 100 ms | Rate held; **105 / 783 ms** (best 72) | **Missed** in two | ea17439 |
| | 2,000 orders/s per core | 2,197 / 2,164 | Met | |
| `T11` | 4 shards carry 3.2 times one | **3.02 / 2.85** times (best 3.39; [below](#separate-machines)) | **Missed** in two | 871ee98 |

T10 and T11 are **simulator figures**: real chains take far less. In them the client joins each millisecond's orders into one
request. T10 with `--requests separate` is not measured.

T10 has no slack on that machine, whose host withheld 117 to 204 s of CPU in each run. In the worst, the generator itself ran 175 ms late. Shorter runs on quieter
machines had a p99 of 20 to 60 ms. [The journal](block-parts.md#what-limits-t10-now) has those, and what is left of the tail.

### Beside the waits

| Case | p50, ms | Longest, ms | Inclusion p99, s | Fee ratio | Bumps | Longest gap, s | Store, MiB | Cores: all (stores) | Orders/s per core | RPC calls an order |
|---|---|---|---|---|---|---|---|---|---|---|
| T1 | 10.4 | 45 | 2.97 | 1.00 | 0 | 2.6 | 625 | 5.6 (2.3) | 531 | 4.26 |
| T2 | 10.7 | Above | 3.11 | 1.01 | 2,717 | 3.1 | 646 | 5.7 (2.3) | 559 | 4.25 |
| T3, worse cluster | 12.7 | Above | 2.98 | 1.00 | 0 | 2.7 | 699 | 5.9 (2.4) | 509 | 4.27 |
| T4 | 10.7 | 113 | 2.97 | 1.00 | 0 | 2.6 | 618 | 5.9 (2.4) | 503 | 4.47 |
| T5, with the hold, at 600/s | 11.2 | 12,005 | 11.51 | 1.01 | 12 | 2.6 | 418 | 2.2 (1.1) | 270 | 4.38 |
| T6 | 11.0 | 345 | 3.13 | 1.01 | 2,435 | 3.0 | 666 | 6.0 (2.4) | 523 | 4.22 |
| T7 | 10.9 | 200 | 8.26 | 1.01 | 4,102 | 8.1 | 618 | 6.0 (2.4) | 498 | 4.69 |
| T8 | 145 | 207 | 3.11 | 1.00 | 0 | 2.5 | 615 | 6.1 (2.3) | 487 | 4.12 |
| T9 | 11.0 | 26 | 2.97 | 1.00 | 0 | 3.0 | Above | 9.2 (6.0) | 325 | |
| T10 | 26.7 | 1,215 | 3.19 | 1.00 | 6 | 3.4 | 2,131 | 13.6 (8.1) | Above | 3.70 |

p50 and the last three columns are medians; the others are the worst run's. A gap counts from when the harness stopped blocking
the lane, and must be filled in 60 s. No run had a no-op, a needless election or a needless lease move. In T10 the chains and the load
used 8.4 more cores. In T9 the stores had just started, and were filling their filters of keys for much of the run.

Exclusive orders are in none of those figures. Their worst p99 was 18 ms in T1 and 824 ms in T10. One waits until the previous order of its tag
is in a block, which takes up to 3 s on the slowest chain. Their longest wait was 1.9 s in T1, 2.4 s in T3 and 6.1 s in T10.

### T3, part by part

The longest wait, in ms.

| Node | Killed | Paused | Cut off |
|---|---|---|---|
| A lane's holder | 39 / 43 | 413 / 422 | 406 / 423 |
| A chain's follower | 22 / 30 | 386 / 392 | 370 / 384 |
| Signer | 65 / 67 | 75 / 76 | 78 / 81 |
| Store leader | 82 / 109 | 315 / 322 | 323 / 349 |
| Store follower | 19 / 25 | 24 / 29 | 29 / 32 |
| RPC endpoint | 19 / 20 | 108 / 111 | 77 / 77 |

The plot is one run of an older commit, c00495f, on a machine shared with other work: `T3 --plot t3.svg`.

![Ready wait against time in T3, with the faults marked](../docs/images/t3.svg)

## Against the baseline

The baseline is f8656e7, the commit that added the benchmark. It took turns with 42b11e8 at T1 on one machine. [The journal](baseline.md) has every run, and T10's
against later commits, since the baseline does not finish T10.

| Figure | The baseline's result | Ratio of medians, new to old |
|---|---|---|
| p99 | 21.8 / 23.5 ms | 0.74 |
| Longest wait | 91 / 172 ms | 0.26 |
| Orders/s per core | 497 / 490 | 1.07 |

## Other cases

| Command | Target | Result | Verdict | Commit |
|---|---|---|---|---|
| `overload --rate 35000 --batch 50 --cpus store=2` † | 90% of throughput kept | 93 / 91% | Met | 42b11e8 |
| | Refusals' p99 ≤ 100 ms | 95 / **117 ms** | **Missed** in one | |
| | Recovery in 5 s | 0.25 / **6.5 s** | **Missed** in one | |
| | A store under 4 GiB | 2,358 / 2,460 MiB | Met | |
| `slow-finality` | A million orders await finality: p99 ≤ 100 ms | 21 / 25 ms | Met | 98d093b |
| | A store under 4 GiB | 1,229 / 1,251 MiB | Met | |
| | Both, one run † | 20 ms; 1,230 MiB | Met | 42b11e8 |
| `catch-up` †, on 18 cores | p99 ≤ 25 ms while a wiped store catches up on 100 million keys | **31 / 33 ms**; caught up in 262 / 262 s | **Missed** | 42b11e8 |
| | The same on 32 cores, one run | 15.6 ms; caught up on 27.2 GiB in 254 s | Met | 98d093b |
| | A store under 4 GiB | 1,781 / 1,834 MiB | Met | 42b11e8 |
| `triggers` | 12,000 of 1,000,000 stops fire: all ready in 750 ms | 337 / 338 ms; a store used 2,664 MiB | Met | b7cb5eb |
| | The same on 24 cores, one run † | 265 ms | Met | 42b11e8 |
| | At most 200 reads per block and shard | 200 | Met | Both |
| `idle` † | None | 0.69 / 0.72 cores; 117 / 118 RPC calls/s | | 42b11e8 |
| `rig --seconds 30` † | The generator and chains alone, at 30,000/s: p99 ≤ 25 ms | Rate held; 19 / 20 ms (p50 3 ms) | Met | 42b11e8 |

`overload` gives each store two threads, so that the leader is the limit. The first stage carried 31,700 to 34,000 orders/s, and accepted orders' p99 at twice the rate was 0.98 / 0.99 s.
Recovery lasts until the last 250 ms whose p99 is over 100 ms, however quiet the time before it. From 20,000 orders/s, on another machine, it was 5.0 / 6.25 s. Other benchmarks shared the disk in two runs of `catch-up`.
[The journal](baseline.md#on-a-shared-machine) has those, and runs of `triggers` and `slow-finality` that missed on fewer, shared cores.

## The command line

One run at 1c4ee8d against `kestrel dev`, with `--json` and orders that wait for their `not_before`. Each time includes starting the command.

| Command | 1 order | 1,000 | 200,000 |
|---|---|---|---|
| `kestrel submit FILE` | 30 ms | 55 ms | 4.6 s |
| `kestrel order KEY`, with so many open | 32 ms | 35 ms | 64 ms |
| `kestrel orders --limit 0 --prefix P` | 29 ms | 47 ms | 3.4 s |
| `kestrel cancel --prefix P` | 35 ms | 44 ms | 6.4 s |

`kestrel events --cursor oldest` then read all 402,002 events in 3.1 s.

## On anvil, beside other senders

```sh
taskset -c 20-31 anvil --block-time 1 --gas-limit 300000000 &
taskset -c 20-31 kestrel bench --case anvil --rpc http://127.0.0.1:8545 \
    --bare --shape small --keys 16 --seconds 15 --rate 500
```

That is 42b11e8 with 3 stores, 2 signers, 3 executors and 16 keys, on 12 cores that also ran anvil 1.7.1 and the load. Another benchmark shared the disk. Orders have no
preconditions or simulation, and the wait ends when the endpoint receives the transaction. The peers were measured **on another day and
machine**: 12 cores, 16 keys, one PostgreSQL node, mostly single runs of 10 to 40 s.

| Sender | Rate held | p50, ms | p99, ms | With 2% of send replies lost |
|---|---|---|---|---|
| Kestrel | 500/s | 11 / 12 | 24 / 32 | All confirmed once; p99 34 / 48 ms |
| | 1,500/s | 16 / 20 | 107 / 110 | All confirmed once; p99 91 / 91 ms |
| | 2,500/s, with little slack | 29 / 30 | 115 / 308 | All confirmed once; p99 638 / 639 ms |
| Paladin (2026-07) | 500/s | 24 | 115 | All confirmed once |
| FireFly evmconnect 1.4.2 | 80/s; 600/s as 16 processes | 29 | 439 | All signers stalled |
| Optimism txmgr (2024-10) | 1,500/s, limited by the rig | 3 | 39 | In 2,000 orders, 73 nonces carried two calls |

[anvil's receipts](anvil.md) limit Kestrel's rate. txmgr, which keeps nothing on disk, is quicker at 1,500/s.

## Separate machines

`kestrel bench --cluster D/cluster.toml`, on AMD EPYC virtual machines of 4 or 8 cores, with round trips of 1 to 2 ms. Their speeds
differ over twofold, and change within an hour. For T1 and T3, each store had a machine, the 24 executors had three, and the chains and the load shared one. For T11, each
shard had 3 voters and two machines with an executor and a signer, and the ramp's steps were 6% apart. [The journal](separate-machines.md) has each run.

| Case | Setting | Result | Verdict | Commit |
|---|---|---|---|---|
| T1, p99 | As it is | **25.3 / 28.4 ms** | **Missed** in two | 871ee98 |
| | Three zones, 2 ms further apart | **32 / 33 ms** | **Missed** | 871ee98 |
| T3, longest wait | As it is | 765 / 765 ms | Met | 871ee98, ea17439 |
| | Three zones | 523 / 768 ms | Met | 871ee98 |
| T11, four shards over one | Six chains, three pairs | **3.02 / 2.85** times | **Missed** in two | 871ee98 |
| | The standard three chains, one pair | **2.26** times | **Missed** | b826ffd |
| T11, aiming for 100,000/s | Six chains: the highest 5 s step with p99 ≤ 100 ms | 118,020 / 118,020 a second | Met | 871ee98 |
| | Six chains: p99 at 100,000/s for 30 s | Rate held; 69 / **126 ms** | **Missed** in one | 42b11e8 |
| | Six chains: p99 at 120,000/s for 30 s | Rate held; 109 / 127 ms | | 42b11e8 |
| | Three chains: 80,000/s and 100,000/s for 30 s, three runs | **Fell behind** | **Missed** | b826ffd to 42b11e8 |
| Power loss, one run of `kestrel chaos --attach` | One store 10 times, all five 5 times | No accepted order lost | Met | b7cb5eb |

An order waits for [five round trips and a sync](early-handout.md#what-is-left), which take about half of T1's 25 ms on that network.
T3 there failed whole machines of stores, signers and executors, and no RPC endpoint.

A simulated chain cannot use more than one machine, and three were the limit. So most of T11's runs had each chain twice, **which departs from the standard load**.
Four shards then kept pace through a step of 158,000/s. Bursts of slow orders, under a second long, decide which step counts as carried.

Every audit of these runs was clean. An earlier power-loss run failed its audit because two stores' clocks had drifted past `--clock-error`. It lost no order, and its
record passes with the measured offsets.

## The Raft log alone

Five voters as processes on one 32-core AMD EPYC virtual machine with one disk, over TLS, with a trivial state machine.
Other work was running on the machine, and the last three rows were taken while it was overloaded.

| Case | Result |
|---|---|
| 1,000 entries/s of 1 KiB, from proposal to apply | p50 0.7 to 0.8 ms, p99 1.2 to 1.6 ms; about 2 cores for the five nodes |
| 1,000 entries/s of 30 KiB, on 4 cores | p50 0.6 to 0.7 ms, p99 4.1 ms |
| The same on 32 cores, one follower paused | p50 1.0 ms, p99 2.9 ms |
| The same, one follower emptied and sent a 2 GiB snapshot | p50 1.0 ms, p99 11 ms; it rejoined in 19 s |
| From a fault of the leader to the next commit, 50 times each | killed: p50 21 ms, worst 71 ms; paused: p50 266 ms, worst 305 ms |

    go test ./internal/store/replica -run '^$' -bench 'Commit|Follower' -benchtime 25x
    go test ./internal/store/replica -run '^$' -bench Failover -benchtime 50x
