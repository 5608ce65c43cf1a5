# Separate machines

One machine cannot show whether fsync is honoured, what a network costs, or whether shards add capacity.

## The newest figures (3bfb1bf)

| Case | Result | Runs | Target |
|---|---|---|---|
| T1, round trips of 2 ms | p50 24 to 25 ms, **p99 35 to 41 ms** | 3 | Missed |
| T1, three zones 2 ms further apart | p50 33 to 35 ms, **p99 56 to 66 ms** | 3 | Missed |
| T3, round trips of 2 ms | Longest wait **774 ms** | 3, of 21 faults each | Met |
| T3, three zones | Longest wait **642 ms** | 3, of 21 faults each | Met |
| Power loss: one store 10 times, all five 5 times | **No accepted order lost** | 1 | Met |
| T11, voters on 1 core | Four shards carried **2.46 times** one (4.20, 2.23, 2.46) | 3 pairs | Missed |
| T11, voters on 4 cores | **2.12 times** (2.03, 3.46, 2.12) | 3 pairs | Missed |
| Highest 5 s step with p99 ≤ 100 ms, four shards | **47,166/s** (32,060, 57,330, 47,166) | 3 | 100,000/s missed |
| Highest rate held for 30 s, four shards | **45,000/s**, at p99 163 ms. At 60,000/s confirmations fell behind. | 1 each | |

T3 leaves out exclusive orders, whose longest wait was 2.5 s. T11's figures are medians, and simulator figures.
Of 28 audited runs, 27 were clean. **One failed**: after a ramp to 94,712/s, one order
confirmed only after the audit had stopped waiting. [That run](#the-failed-audit) is described below.

## The machines

Virtual machines with AMD EPYC cores, 4 GiB a core and ext4, on hosts shared with other tenants. Their network is a tunnel that
runs on the machines' own cores. An idle round trip, timed as a TCP connect, was 1.2 to 3.9 ms at the median, depending on the pair,
and mostly 2 to 9 ms at p99. The one machine that was sampled under load lost 16% of its time to the host. So these waits are worse
than a real local network would give, and they drift from minute to minute.

Unless a section says otherwise: 5 stores on 4 cores each, 3 signers on 2 cores each, 24 executors on six machines of 4 cores, and
16 keys. One 8-core machine, which was never failed, ran the three chains and the load, so one clock measured each wait. Settings
were the defaults, and the API served TLS.

The runs of 3bfb1bf used 31 machines in two groups that worked at the same time, so each may have slowed the other through a shared host.
The group for T1, T3 and power loss had signers on 4 cores, and its 24 executors on three machines of 8. The same small job took
0.38 to 0.61 s, depending on the machine.

## The deployment guide (c9b3005)

Making the cluster, installing each role's files, founding, starting and replacing a store all worked. The replacement ran under
1,000 orders/s: the new store had caught up 0.6 s after it first heard of the shard, the old one exited, and the audit was clean.

- The machines had no `sudo`. The guide now uses `runuser`, as its other steps are root's anyway.
- Signers showed as down for 13 s while they decrypted 16 keys on 2 cores, and logged nothing meanwhile. The guide now says so.
- They had no running systemd. Each unit's `ExecStart` was run as the unit's user, so the sandbox settings were not tested.

## The guide again, under systemd (8c2cbc5)

11 machines each booted a clean Debian 12 with `systemd-nspawn`, on the machine's own network. The operator's files were made
beforehand on another machine. `/proc` showed each node with its own user, no capabilities, a system call filter, no core dumps
and a read-only root. One RPC endpoint came from `rpc.env`.

| Run | What happened meanwhile | Result |
|---|---|---|
| 1,000/s for 275 s, seed 221 | `kill -9` of each store, a signer and an executor; a lost disk; a new key; the leader replaced, in 1.3 s; a new authority; a key retired. That took five rolling restarts. | Clean audit, all 275,000 orders saved. p99 73 ms, longest wait 239 ms. |
| 1,000/s for 5 s, seed 222 | Before it, four stores were stopped for good, and the shard was regrown to three from the fifth. | Clean audit |

A killed store was ready again in 2 s. After a reboot of every container, the enabled units came back and the counts were unchanged.

The units worked as they were. They gained `SystemCallArchitectures` and `RestrictNamespaces` before this run. The rehearsals were in
containers on one machine. The first had a clean audit. The second found a bug, and its three audits could not finish: an executor
answered 404 for the journal of any key that was not in its own configuration, so for a new key until it restarted, and for a
retired key for good. The run above avoided it by the order of its steps. e5332ad is the fix, and came after it.

## Power loss (c89ced0)

`kestrel chaos --attach --rate 2000 --minutes 2 --seed 102`, then `kestrel audit`. A power loss killed a machine's programs without
closing their connections, and dropped its unsynced writes. The store was started again 3 s later.

| Lost power | Times |
|---|---|
| A follower | 3 |
| The leader | 2 |
| All five stores at once | 4 |

All five promises held: 211,690 orders confirmed, 41,794 rightly failed, 98 still rested, and **no accepted order was lost**. Another
7,243 were never saved, and none of those had been acknowledged. After a total loss there was a leader 1.7 to 2.9 s after the restart.

This was before 25b7f9f, which replicates one entry while the last is applied.

**Can this test fail?** The same loss was given to three stores built without the log's sync. They came back at term 1, with
9 s of accepted orders gone from the log, and the run failed. It failed as "a shard has no leader", not as lost orders: the store that
was elected never began to serve and did not log why. The cause was not found; a saved state that is ahead of every log would explain it.
A node that is elected in that condition now stops, and says so.

### Again (3bfb1bf)

The same method, for 192 s at 2,000/s with seed 401. Each store lost power twice on its own, and four of those ten losses hit the leader.
Then all five lost it together, five times. Both `chaos` and `audit` found all five promises kept: 338,154 orders confirmed, 69,080
rightly failed, 207 still rested, and **no accepted order was lost**. Another 7,980 were never saved. Every store started again on
its own directory, and after a total loss there was a leader 1.3 to 1.7 s after the restart. The run without syncs was not repeated.

## Slow and full disks (c89ced0)

`kestrel bench --cluster --rate 2000 --seconds 75 --seed 103`, with a clean audit and no order lost.

| The leader's disk | What happened | Longest wait |
|---|---|---|
| Capped to 10 operations and 1 MiB a second, for 15 s | It handed over 2.7 s after the cap was set, with "its disk has stalled" | 181 ms |
| Left with 500 MB, under `min_free_disk` | **It went on leading, and refused every order**, although four followers had room | 15 s |
| Then filled to the last byte | It handed over and exited 1 s later. With room made, it rejoined in 0.6 s on the same directory. | |

The second row was a bug: one disk of five closed the shard, and a nearly full disk was worse than a full one. Since 42e07be such
a leader hands over, at most once in 10 s because every voter may be as full. A test with real processes on one machine
shows the hand-over. The run above was not repeated.

A start on the still full disk advised emptying the data directory. That is safe, but making room was enough.

## T1: missed

3,000 orders/s for 60 s, three runs in a row on one cluster. Every run had pace 1.00, fees 1.005 times the least, no bump, no no-op,
no election, no lease move and a clean audit. Kestrel used 5.9 to 7.8 cores.

The plan was 2 ms between zones, but the network's own round trip was already about that. So the second half adds about 2 ms to it.
Round trips between its three zones were 3.6 to 5.2 ms. They held 2, 2 and 1 stores, and a signer and 8 executors each.

| Network | Commit | Seed | Ready p50 | Ready p99 | Longest | Accepted p50 | Included p50 / p99 |
|---|---|---|---|---|---|---|---|
| As it is | d36db77 | 111 | 53 ms | **95 ms** | 150 ms | 24 ms | 247 / 3,012 ms |
| | | 112 | 47 ms | 77 ms | 177 ms | 21 ms | 240 / 3,001 ms |
| | | 113 | 34 ms | 61 ms | 258 ms | 15 ms | 230 / 2,990 ms |
| Three zones | b01705e | 131 | 43 ms | 71 ms | 123 ms | 20 ms | 236 / 3,008 ms |
| | | 132 | 62 ms | **97 ms** | 156 ms | 28 ms | 252 / 3,021 ms |
| | | 133 | 53 ms | 87 ms | 118 ms | 24 ms | 247 / 3,015 ms |

A first trial of 15 s on c9b3005 had p50 37 ms and p99 100 ms.

No machine was full: the leader's was the busiest, at 57% in the one sample. The likely limit is the network. An order waits for at least
six round trips in a row, two of them commits, and at 2 to 4 ms each they use up the 25 ms before any work is done. Acceptance
alone, which is three round trips, took 15 to 28 ms. That is more than idle round trips explain, and the rest was not traced. The runs
differ from each other by more than the zones add.

### Where the wait goes (8c2cbc5)

One more run, on other machines: stores on 4 cores, 3 signers on two machines, and 24 executors on four. Seed 331 had a clean
audit, **p50 21 ms and p99 47 ms**, and a longest wait of 197 ms. Acceptance took 8.9 ms at the median. Probes ran beside it.

| Suspect | Measured during the run |
|---|---|
| Round trip, by ICMP | Medians of 1.0 to 2.6 ms, p99 of 1.8 to 5.4 ms, and the longest 39 to 135 ms |
| `fdatasync` of 8 KiB on two stores' disks | Medians of 1.1 and 1.8 ms |
| New connections from the load's machine | About 900, and 19 retransmitted segments, for 180,000 orders |
| CPU | The busiest store's machine used 1.3 cores of 4, of which 0.6 was not the store. |

Three round trips and one sync come to 4 to 10 ms, so acceptance is explained here. Six round trips and two syncs come to 8 to 19 ms of the
21. Every wait over 60 ms was in the first 11 s.

The tail has a cause outside Kestrel. In one period of at least 20 s, pings between two machines stalled for 60 to 200 ms about once
a second, even before the load began and though one of the two ran no node. A timer on the pinging machine never stalled. At other times such pings had a
p99 of 3 to 5 ms. That may be what made the six runs above slower, but they had no such probe. Go turns Nagle's algorithm off, and nothing here turns it on.

### Six more runs (3bfb1bf)

Every run had pace 1.00, fees 1.005 times the least, no bump, no no-op, no election, no lease move and a clean audit. Kestrel used 5.5
to 5.9 cores. Pings from the load's machine had medians of 1.6 to 2.1 ms, and 3.7 to 3.8 ms to other zones.

| Network | Seed | Ready p50 | Ready p99 | Longest | Accepted p50 | Included p50 / p99 |
|---|---|---|---|---|---|---|
| As it is | 431 | 24 ms | 35 ms | 55 ms | 10 ms | 217 / 2,981 ms |
| | 432 | 25 ms | **41 ms** | 198 ms | 11 ms | 220 / 2,984 ms |
| | 433 | 25 ms | 35 ms | 152 ms | 11 ms | 217 / 2,978 ms |
| Three zones | 461 | 35 ms | **66 ms** | 148 ms | 16 ms | 230 / 2,990 ms |
| | 462 | 33 ms | 56 ms | 109 ms | 15 ms | 227 / 2,995 ms |
| | 463 | 34 ms | 56 ms | 196 ms | 16 ms | 229 / 2,995 ms |

Adding 1.8 ms between zones added 9 ms at the median, which is five round trips. On this network the median alone uses up the target.

## T3: met

One run of T1's load for 112 s on each network, with a fault of 3 s every 6 s. A fault took a whole machine, so the holder's took
four executors. Each figure is the longest ready wait, in ms, of the orders submitted during one fault and just after. Both audits were
clean, with every order ready and no no-op.

| Machine | Killed | Paused | Cut off | Killed, zones | Paused, zones | Cut off, zones |
|---|---|---|---|---|---|---|
| Store leader, twice each | 252, 227 | 403, 428 | 428, **543** | 278, 302 | 464, 472 | **519**, 511 |
| Store follower | 60 | 54 | 101 | 62 | 67 | 119 |
| Lane holder | 81 | 440 | 455 | 85 | 456 | 486 |
| Signer | 59 | 99 | 136 | 97 | 108 | 118 |

The left half is b01705e with seed 121, and the right half d03002f with seed 141. Each run had six elections, one for each fault of a leader.

A later run (8c2cbc5, seed 341) is void and **has no audit**. One chain took no order from the first second, 10 s before any fault, and
the run was stopped. The cause was not established, as the nodes' logs were not kept. That chain may have failed to start: two of its ports had belonged to
a process that was killed half a second earlier. `bench --cluster` now refuses to begin while a chain does not answer.

### Six more runs (3bfb1bf)

Each lasted 141 s. Every store, one machine with 8 of the 24 executors, and one signer were killed, paused and cut off in turn. Each figure is
the longest wait in ms, over all such faults of a run. Every audit was clean, with every order ready and no no-op.

| Network | Seed | Leader killed / paused / cut off | Follower | Executors killed / paused / cut off | Signer | Faults of a leader, elections |
|---|---|---|---|---|---|---|
| As it is | 441 | 206 / 431 / 472 | 50 | 90 / **774** / 470 | 91 | 8, 8 |
| | 442 | 145 / 397 / 538 | 57 | 72 / 770 / 453 | 92 | 6, 6 |
| | 443 | 404 / 380 / 412 | 55 | 94 / 463 / 772 | 88 | 8, 8 |
| Three zones | 451 | 203 / 415 / 453 | 54 | 114 / 451 / 468 | 95 | 7, 7 |
| | 452 | 382 / 421 / 477 | 60 | 102 / 448 / 491 | 112 | 9, 9 |
| | 453 | 420 / **642** / 583 | 200 | 195 / 547 / 598 | 146 | 8, 8 |

The three waits near 770 ms fit a client that tried silent executors several times in a row, as a third of them were. That was not traced.

Exclusive orders are counted apart. Their p99 was 86 to 306 ms, but **their longest wait was 2.4 to 2.5 s** in seeds 441, 452 and 453, and under
0.7 s in the others. Such an order waits for the one before it in its group, which would explain it; those orders were not looked up.

The chain that took no orders did not recur, so its cause is still unproven.

## T11: missed (3bfb1bf)

**Two pairs of six met 3.2.** Each shard had 3 voters, and one 8-core machine for an executor and a signer. Each chain had an 8-core
machine, and two more sent the load. There were 160 keys, and chains sized 40 times the default. Clock error was under 4.6 ms.

Only ten 4-core machines could be had for twelve voters. With voters pinned to 1 core, two machines held two each. With unpinned
voters, two ran on the load's machines. The one-shard runs of the three pairs used the machines of three different shards.

Steps lasted 5 s and were 5% apart: the coordinator, and no node, was built with other values of `rampGrowth` and `rampSteps`. *Carried* is the highest
step with p99 ≤ 100 ms, even if a lower one missed. A + marks the ramp's last step, where the gain may be lower than shown.

| Cores a voter | Seeds | Steps, one shard | Steps, four | One carried | Four carried | Gain |
|---|---|---|---|---|---|---|
| 1 | 412, 413 | 4,500 to 10,314 | 18,000 to 41,256 | 4,961 | 20,837 | **4.20** |
| 1 | 414, 415 | 3,888 to 8,911 | 15,552 to 35,645 | 8,082 | 18,003 | **2.23** |
| 1 | 416, 417 | The same | The same | 8,911+ | 21,883 | **2.46** |
| 4 | 421, 422 | 7,000 to 31,042, by 14.5% | 28,000 to 94,712, by 14.5% | 15,773 | 32,060 | **2.03** |
| 4 | 423, 424 | 13,000 to 22,234 | 35,196 to 60,197 | 16,591 | 57,330 | **3.46** |
| 4 | 425, 426 | The same | The same | 22,234+ | 47,166 | **2.12** |

A pilot on the first pair's machines (seed 411, steps of 14.5%) carried 6,000. Seed 413 had one election, for a stalled state machine,
and seed 422 had 520 lease moves. The others had neither. Every audit but seed 422's was clean.

### Why four shards miss

**With 1-core voters, the slowest leader sets the rate.** The rig was no limit: the busiest chain's machine used 3.6 of 8 cores at the top
step, and a loader's 2.2. Profiles show that a leader's work does not grow with the number of shards. On one machine it cost 71 µs an order
alone, and 73 µs as one of four. But the leader of the first pair's shard cost 100 µs, in the same functions. Its machine was slower, and
with four shards it held a second voter. Keys are spread evenly, so that shard got a quarter of the load whatever it could take. Four shards carried
3.6 to 4.4 times what it carried alone, and the pairs differ mainly in which shard they are compared with.

A leader's time went to applying entries (20 to 23%), the checkpoint (14 to 17%), and writing and reading messages (24 to 28%). A checkpoint
is 0.4 to 0.7 s of work every 5 s. Pinning also put most voters on the core that takes the disk's and the network's interrupts, which was noticed too late.

**The measure is one of the tail.** With 4-core voters and four shards, the median stayed under 41 ms up to 60,000/s, while p99 jumped between
56 and 500 ms from step to step. No machine used over 4.9 of 8 cores, or 2.1 of 4, at 57,330/s. A brief stall on any machine spoils a step, and four
shards have more machines. In seed 424 neither pings nor a timer on the machines showed such stalls, so they are probably inside a process. They were not traced.

**A short stall can cost a second.** An executor refuses new orders once a leader's answers have been late for 100 ms, and the
refusal says to retry after 1 s. That fits the steps whose p99 is just over 1,000 ms beside a median of 35 ms.

### The highest rate

Two steady runs of 30 s used all 31 machines: twelve voters, 7 executors and 6 signers on machines of their own, three loaders, and chains sized 60 times.

| Seed | Load | p50 / p99 | Pace | Kestrel's cores | Audit |
|---|---|---|---|---|---|
| 472 | 45,000/s | 31 / 163 ms | 1.00 | 20.8 | Clean |
| 471 | 60,000/s | 38 / 428 ms | **0.63** | 25.6 | Clean |

**Following the chains is the limit.** At 60,000/s the queue stayed short, but orders that were sent and not yet seen in a block grew by
about 15,000 a second. No store's machine used over 2.2 of 4 cores, and no chain's over 5.5 of 8. Each shard still reads every receipt of every block.
The chains' machines moved 4.1 KB an order with one shard and 10 KB with four, and fetching receipts took 27% of the executors' CPU.
Whether the transfer or the parsing is the slower was not measured. More shards cannot lift this limit until each reads only its own receipts.

### The failed audit

Seed 422 made 78,082 orders a second ready at its peak, while its followers fell 880,000 orders behind. One chain then made blocks of
71,000 to 146,000 transactions. The largest had 267 MB of receipts, over the limit of 64 MiB on a reply. For such a block, each shard asks
for all its receipts by hash, 16 to a request. The executors logged timeouts on two of those blocks, and no order confirmed for 40 s.

The audit waits 90 s after the load. One order of 2,948,562 was then included but not yet confirmed, and was reported as `never_ended`. Read
afterwards, it had confirmed with its only transaction, 108 s after it was accepted. So it was late and not lost, but the run failed, and was not repeated.

## T11 earlier: missed (8c2cbc5)

**Four shards carried 2.95 times one: 26,627 against 9,013 orders/s**, in one pair of runs. Steps are 14.5% apart, so one more step
would have met 3.2. The highest rate at any wait was **42,724/s**. These are simulator figures.

Only 12 machines could be had, ten of 4 cores and two of 8, so the shards were small. Each had **3 voters** on three machines, each
pinned to cores of its own, and one 4-core machine for an executor and a signer. With four shards, voters of different shards shared
machines. There were 160 keys, and chains sized 40 times the default. Two chains ran on one 8-core machine, and the third on the
other. The load came from that one too, or with 1-core voters from two 4-core machines. Clock error was under 2.6 ms.

*Carried* is the highest step with p99 ≤ 100 ms. *Peak* is the most orders a second that became ready during any 5 s step, which can
include a backlog. Every audit was clean, with no no-op and no order that was never ready.

| Cores a voter | Shards | Seed | First step | Carried | Peak | Elections, lease moves | Network |
|---|---|---|---|---|---|---|---|
| 2 | 1 | 303 | 6,875 | **9,013** | 19,968 | 0, 0 | Quiet |
| 2 | 4 | 304 | 15,492 | **26,627** | 42,724 | 0, 941 | Quiet |
| 2 | 1 | 301 | 5,000 | None | 20,323 | 0, 0 | Not probed; p99 was 1 s for the first 30 s, and then fell |
| 1 | 1 | 311 | 4,000 | None | 11,611 | 1, 960 | Not probed |
| 1 | 4 | 312 | 13,530 | None | 38,098 | 7, 3,295 | Not probed |
| 1 | 1 | 313 | 4,580 | 4,580 | 17,025 | 4, 960 | Quiet |
| 1 | 4 | 314 | 11,816 | None | 36,227 | 7, 2,627 | Quiet |

By peak, the three pairs give 2.14, 3.28 and 2.13. The 3.28 rests on a one-shard run that stopped early and was not matched when repeated.

Three steady runs on one shard, also with clean audits, looked for the cause of the long waits.

| Cores a voter | Seed | Load | p50 / p99 | Note |
|---|---|---|---|---|
| 2 | 302 | 8,000/s for 15 s | 41 / 147 ms | Quiet network |
| 4, with two executors' machines and a signer's | 321 | 10,000/s for 25 s | 29 / 344 ms | Pings stalled up to 189 ms. In the last 11 s no wait was over 69 ms. |
| 1 | 322 | 7,000/s for 25 s | 101 / 1,439 ms | The stalling network described under T1; one election |

**What limited four shards.** Near 40,000/s both 8-core machines used about 7 cores and moved 250 to 300 MB/s, while no store's
machine used over 2.1 of 4. Confirmations then fell behind. So the peak is the rig's, and does not show what four shards can carry.
At the carried rates the rig had room, but its share of the wait was not measured.

Kestrel causes much of that traffic. **Each shard's follower reads every receipt of every block**, so the cost is the rate times
the number of shards. The chains' machines moved 4.2 KB an order with one shard, and 12 KB with four. Executors used 0.11 and 0.18 ms
of CPU an order (seeds 311 and 312). That was counted for whole processes, and not profiled.

**A voter then needed more than one core** (84984b0 came later). The plan was to shrink shards until the rig was no limit. But with one core, the longest wait
rose from about 80 ms to between 250 and 570 ms every 5 s, which is the checkpoint's period, at only 5,000 to 8,000 orders/s. With two it did not until 9,000/s.

Wrong guesses about the long waits: fsync, whose p99 stayed under 9 ms, and memory touched for the first time, since warming 95% of it did not help.
