# The figures of version 3

This is the manual's page of figures as it stood at 61c641e. [docs/performance.md](../docs/performance.md) has today's. Rows that it lacks have not been measured since.

The main figure is the **ready wait**: from when a client meant to submit an order until the chain's node holds a transaction for it that a
block could include. "p99" and "wait" mean that unless a row says otherwise. [Running the benchmarks](../docs/benchmarks.md) defines the load and the cases.

Rows of setup G are from builds that compare endpoints. **No other row has been measured again since:** they are from the first release or earlier
builds, which made fewer RPC calls, or from the backup's own trial. [The journal](cost-of-distrust.md) compares the two.

T1 to T8 are met on one machine, and T9 was at the release. **T10, T11, overload, and T1 on separate machines are each met in some runs and missed in others.
T1 is missed across zones, and while a wiped store catches up on 18 cores. T6 is missed on a starved host. `triggers` reads each price from two endpoints, and so misses its goal for reads.**

## Figures

A case in code type follows `kestrel bench --case`. Two numbers are the **median / worst of three runs**. The letter names the [setup](#method).

| Case | Setup | Figure | Target | Result | Verdict |
|---|---|---|---|---|---|
| `T1`: 3,000 orders/s | G, 7efa92b | p99 | 25 ms | 17.1 / 17.8 ms | Met |
| | | p50; longest wait | | 10.8 ms; 69 ms | |
| | | Cores in all, and for the stores | | 6.5, 2.5 | |
| | | A store's memory; RPC calls an order | | 638 MiB; 6.93 | |
| | A | p99 until inclusion; exclusive orders' p99 and longest wait | | 2.97 s; 18 ms; 1.9 s | |
| | C | p99 | 25 ms | **25.3 / 28.4 ms** | **Missed** in two |
| | C, three zones | p99 | 25 ms | **32 / 33 ms** | **Missed** |
| `T2`: a burst of 12,000 | G, 23065f9, 8 s | All ready | 500 ms | 396 / 457 ms | Met |
| `T3`: one node fails | G, d82a5b9, shared, one run | Longest wait | 1 s | 431 ms | Met |
| | | A lane's holder: killed; paused; cut off | | 35; 431; 422 ms | |
| | | A chain's follower | | 30; 386; 398 ms | |
| | | A signer | | 60; 73; 71 ms | |
| | | The store's leader | | 88; 348; 403 ms | |
| | | Another store | | 29; 55; 34 ms | |
| | | An RPC endpoint | | 27; 246; 248 ms | |
| | G, 23065f9, shared, starved | Longest wait | 1 s | 698 / 747 ms | Met |
| | C | Longest wait when a whole machine fails | 1 s | 765 / 765 ms | Met |
| | C, three zones | The same | 1 s | 523 / 768 ms | Met |
| `T4`: 2% of sends hang | G, 7efa92b, one run of 8 s | p99 | 100 ms | 47 ms | Met |
| `T5`: a stuck nonce | G, d82a5b9, shared, one run | A dropped nonce is cleared; later orders' p99 | 5 s; 50 ms | 50 ms; 23 ms | Met |
| | | An underpriced nonce is cleared; later orders' p99 | 5 s; 50 ms | 2.25 s; 20 ms | Met |
| | | All ready after the only key was held for 12 s | 2 s | 517 ms | Met |
| `T6`: all executors restart | G, 7efa92b, 15 s | New orders are ready | 1 s | 396 / 397 ms | Met |
| | | Over 13,000 pending transactions are reconciled | 5 s | 2.74 / 2.75 s | Met |
| | G, 23065f9, shared, starved | New orders are ready | 1 s | **1.4 / 1.9 s** | **Missed** |
| `T7`: a fee spike and reorgs | G, d82a5b9, shared, one run of 25 s | p99 | 1 s | 31 ms | Met |
| | | Fee paid over the least possible, 90th percentile | 3 | 1.16 | Met |
| `T8`: slow signing and RPC | G, d82a5b9, shared, one run of 10 s | p99, with the rate held | 250 ms | 167 ms | Met |
| `T9`: 100 million keys stored | A | p99 | 25 ms | 16.8 / 16.9 ms | Met |
| | | A store's memory | 4 GiB | 1,675 / 1,814 MiB | Met |
| | | Rebuilding the key filter after a start | | One core for about a minute | |
| `T10`: 30,000/s for 2 min | A | p99, with the rate held | 100 ms | **105 / 783 ms** (best 72) | **Missed** in two |
| | | Orders/s per core | 2,000 | 2,197 / 2,164 | Met |
| | | p50; cores; a store's memory; RPC calls an order | | 26.7 ms; 13.6; 2,131 MiB; 3.70 | |
| | | Exclusive orders' p99 and longest wait | | 824 ms; 6.1 s | |
| | G, 7efa92b, four runs of 10 s | p99 of each | 100 ms | 88, **121, 173 and 828 ms** | **Missed** in three |
| | | Orders/s per core | 2,000 | 2,270 to 2,352 | Met |
| `T11`: four shards | C, six chains | Rate, over that of one shard | 3.2 | **3.02 / 2.85** (best 3.39) | **Missed** in two |
| | | Highest 5 s step with p99 ≤ 100 ms | 100,000/s | 118,020 / 118,020 | Met |
| | | p99 at 100,000/s for 30 s | 100 ms | 69 / **126 ms** | **Missed** in one |
| | | p99 at 120,000/s for 30 s | | 109 / 127 ms | |
| | C | Rate, over that of one shard, one run | 3.2 | **2.26** | **Missed** |
| | | 80,000/s and 100,000/s for 30 s | Rate held | **Fell behind** | **Missed** |
| `overload --rate 35000 --batch 50 --cpus store=2` | A | Throughput kept at twice the rate | 90% | 93 / 91% | Met |
| | | Accepted orders' p99 at twice the rate | | 0.98 / 0.99 s | |
| | | Refusals' p99 | 100 ms | 95 / **117 ms** | **Missed** in one |
| | | p99 is back under 100 ms | 5 s | 0.25 / **6.5 s** | **Missed** in one |
| | | A store's memory | 4 GiB | 2,358 / 2,460 MiB | Met |
| `slow-finality`: a million orders await it | A | p99; a store's memory | 100 ms; 4 GiB | 21 / 25 ms; 1,229 / 1,251 MiB | Met |
| `catch-up`: a wiped store copies 100 million keys | A, 18 cores | p99; time to catch up | 25 ms | **31 / 33 ms**; 262 / 262 s | **Missed** |
| | | A store's memory | 4 GiB | 1,781 / 1,834 MiB | Met |
| | A | p99; time to copy 27.2 GiB, one run | 25 ms | 15.6 ms; 254 s | Met |
| `triggers`: 12,000 of a million stops fire | A | All ready; a store's memory | 750 ms | 337 / 338 ms; 2,664 MiB | Met |
| | G, 23065f9, one run with 100,000 stops | All ready | 750 ms | 556 ms | Met |
| | | Reads for each block and shard, over both endpoints | 200 | **401** | **Missed** |
| `idle` | G, 23065f9, one run of 8 s | Cores; RPC calls a second | | 1.07; 133 | |
| `rig --seconds 30`: 30,000/s without Kestrel | A | p99, with the rate held | 25 ms | 19 / 20 ms | Met |
| `anvil` at 500/s | B | p50; p99; p99 with 2% of send replies lost | | 11 / 12; 24 / 32; 34 / 48 ms | |
| At 1,500/s | B | The same | | 16 / 20; 107 / 110; 91 / 91 ms | |
| At 2,500/s, near its limit | B | The same | | 29 / 30; 115 / 308; 638 / 639 ms | |
| Paladin (2026-07) | B, peer | Rate held; p50; p99 | | 500/s; 24 ms; 115 ms | |
| FireFly evmconnect 1.4.2 | B, peer | The same | | 80/s, or 600/s as 16 processes; 29 ms; 439 ms | |
| Optimism txmgr (2024-10) | B, peer | The same | | 1,500/s, the test rig's limit; 3 ms; 39 ms | |
| `backup --only steady` | G, 7efa92b, 30 s | Worst lag; p99 | 5 s; 25 ms | 1.25 / 1.75 s; 17.3 / 19.5 ms | Met |
| `backup` | D | Lag: p50; worst; worst while the leader fails | | 0.5 s; 2.6 s; 1.7 s | |
| | | Writing again after the target was frozen for 30 s | | Within 1 s, with no election or refusal | |
| | | CPU for 360,000 orders; memory; size of an order | | 10 s; 60 MiB; about 200 bytes | |
| | | Restoring 360,000 orders from the log | | 11 s | |
| | | A base of 5 million orders: size; writing; restoring with 60,000 more | | 1.2 GB; 27 s; 13 s | |
| The Raft log, 1,000 entries/s | E | 1 KiB entries: p50; p99; cores | | 0.7 to 0.8 ms; 1.2 to 1.6 ms; about 2 | |
| | | 30 KiB entries on 4 cores: p50; p99 | | 0.6 to 0.7 ms; 4.1 ms | |
| | | On 32 cores with a follower paused | | 1.0 ms; 2.9 ms | |
| | | While a follower gets a 2 GiB snapshot, which took 19 s | | 1.0 ms; 11 ms | |
| The Raft leader fails, 50 times | E | Until the next commit, if killed: p50; worst | | 21 ms; 71 ms | |
| | | If paused | | 266 ms; 305 ms | |
| Commands, for 1; 1,000; 200,000 orders | F | `kestrel submit FILE` | | 30 ms; 55 ms; 4.6 s | |
| | | `kestrel order KEY`, with that many open | | 32 ms; 35 ms; 64 ms | |
| | | `kestrel orders --limit 0 --prefix P` | | 29 ms; 47 ms; 3.4 s | |
| | | `kestrel cancel --prefix P` | | 35 ms; 44 ms; 6.4 s | |
| | | `kestrel events --cursor oldest`, for 402,002 events | | 3.1 s | |
| A signer starts | 2 cores | Decrypting 16 keys | | 13 s | |

![Ready wait against time in one run of T3, with the faults marked](../docs/images/t3.svg)

## Method

Settings are the defaults. Every run has a new seed, and none is dropped or repeated. Where a row of setup A or G has one number, it is the median for
p50, cores and RPC calls, and otherwise the worst run's. [The journal](first-release-figures.md) has the commit of each run, more figures
for each case, and a comparison with the first benchmarked build.

**A. One machine.** 5 stores, 3 signers, 24 executors and three simulated chains take 3,000 orders/s for 60 s, unless the case says otherwise. The
machine is virtual, with 32 AMD EPYC cores, 125 GiB and ext4, on a host with other tenants. Such a machine is slow to touch memory for the first
time, so 16 to 50 GiB was written once before most runs. Every audit was clean.

- T10 and T11 are **simulator figures**: real chains take far less. Their client joins each millisecond's orders into one request.
- T10 leaves the machine no slack: the chains and the load use 8.4 more cores, and the host withheld CPU in every run.
- `overload` gives each store two threads, so that the leader is the limit, at 31,700 to 34,000 orders/s.
- Exclusive orders are in no other row. Each waits until the previous one of its tag is in a block, which takes up to 3 s on the slowest chain.

**B. anvil.** 3 stores, 2 signers, 3 executors and 16 keys share 12 cores with anvil 1.7.1 and the load. Orders have no preconditions or simulation,
and the wait ends when the endpoint receives the transaction. [anvil's receipts](anvil.md) limit the rate.

```sh
taskset -c 20-31 anvil --block-time 1 --gas-limit 300000000 &
taskset -c 20-31 kestrel bench --case anvil --rpc http://127.0.0.1:8545 \
    --bare --shape small --keys 16 --seconds 15 --rate 500
```

The peers were measured **on another day and machine**, with 12 cores, 16 keys and one PostgreSQL node, mostly in single runs of 10 to 40 s. With 2% of
send replies lost, Kestrel and Paladin confirmed every order once, and all of FireFly's signers stalled. txmgr, which keeps nothing on disk, put two
calls on 73 nonces in 2,000 orders.

**C. Separate machines.** `kestrel bench --cluster D/cluster.toml` runs against AMD EPYC virtual machines of 4 or 8 cores, with round trips of 1 to 2 ms.
Three zones add 2 ms. The machines' speeds differ over twofold, and change within an hour. Every audit was clean, and
[the journal](separate-machines.md) has each run.

- For T1 and T3, each store has a machine, the 24 executors have three, and the chains and the load share one. T3 fails no RPC endpoint there.
  An order's [five round trips and a sync](early-handout.md#what-is-left) take about half of T1's 25 ms.
- For T11, each shard has 3 voters, and two machines with an executor and a signer. The rate rises in steps of 6%. A simulated chain cannot use more
  than one machine, so three chains were the limit. "Six chains" runs each twice, **which departs from the standard load**.

**D. Backup.** This is one run of setup A, on a machine that other work had overloaded, so it does not show whether a backup slows T1. The target is
SeaweedFS 4.18 on loopback, or a directory for the leader's failures and the large base. `--only steady --cluster cluster.toml` measures a running cluster's own backup.

**E. The Raft log alone.** Five voters with a trivial state machine run as processes on one 32-core machine with one disk, over TLS. Times are from
proposal to apply. The machine had other work, and was overloaded for all but the first two rows.

```sh
go test ./internal/store/replica -run '^$' -bench 'Commit|Follower' -benchtime 25x
go test ./internal/store/replica -run '^$' -bench Failover -benchtime 50x
```

**F. The command line.** This is one run against `kestrel dev`, with `--json` and orders that wait for their `not_before`. Each time includes starting the command.

**G. One machine, with endpoints compared.** This is setup A at the commit named, and shorter where a length is given. A "shared" run had 16 cores, beside another
case. A "starved" one was on a host that withheld 290 to 870 s of CPU in two minutes.
