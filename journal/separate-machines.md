# Separate machines

One machine cannot show whether fsync is honoured, what a network costs, or whether shards add capacity.

## Version 6

[The question](tenfold.md#four-shards-on-one-machine) was what one guarded shard carries when its leader has its cores to itself, and whether four carry 3.2 times that. **One peaked at 40,000 orders/s and four at 53,000, so T11 is missed.**

Each is one run of ab993f2e with a clean audit, on virtual machines of 8 cores whose network is a tunnel, and whose speed varies by up to a factor of two. One sent the load, three ran a chain each, and two a signer and two executors each.
One shard's three stores had a machine each. Four shards' twelve shared six. There were 160 keys, and a step lasted 2.5 s.

| One shard, offered a second | 14,000 | 16,030 | 18,354 | 21,015 | 24,063 | 27,552 | 31,547 | 36,121 | 41,359 |
|---|---|---|---|---|---|---|---|---|---|
| p50 / p99, ms | 56 / 164 | 55 / 98 | 50 / 102 | 59 / 113 | 52 / 123 | 56 / 246 | 176 / 381 | 42 / 215 | 72 / 1,041 |

That run averaged 25,900 orders/s on 7.6 cores, or 3,400 a core. The leader's lock was held for 0.66 of it, which puts its limit at 39,000/s. So cores of its own do not lift a shard to 60,000.

| Four shards, offered a second | 40,000 | 45,800 | 52,441 | 60,044 | 68,751 |
|---|---|---|---|---|---|
| p50 / p99, ms | 86 / 342 | 97 / 759 | 175 / 1,386 | 318 / 23,876 | 1,016 / 23,730 |

The stores were not the limit here, since the busiest lock was held for 0.40 of the run. I had expected the chains to last until 85,000/s. But from 60,000 the fastest chain's orders waited 24 s, and the other two's 3 and 6 s.
Leases moved 817 times with no node down, and each executor grew to about 4 GB. Whether that chain's simulator or the executors gave way first was not traced, and the chains' CPU was not recorded.
So the second half of the question is still open. More machines would not have reached the target, as four times 40,000 is under 200,000.

## Version 4

**T1, T3 and T11 are all still missed here.** T1 is no worse than at the release, 61c641e, and so is most of T3. One shard's highest rate was lower, and [has since been mended](order-cost.md#on-separate-machines). Every audit was clean.

The machines were of [the same kind](#the-machines), and were not sorted by speed. Each run had a new cluster, whose load began 2 to 4 s after every signer was ready. The builds took turns, each with its own
client, chains and benchmark. These are simulator figures.

### T1

Five stores of 2 cores with disks capped at 3,000 IOPS, three machines of 8 with a signer and 8 executors of two threads each, and one of 8 for the chains and the load. Runs lasted 60 s. A round trip is the
median of the stores' medians for a TCP connection to the load's machine, during the run. The target is 15 of them. No run had an election or a lease move.

| Build | Seed | Leader's machine | p50 / p99, ms | Round trip | p99 in round trips | Cores |
|---|---|---|---|---|---|---|
| a373af6 | 811 | The slowest | 29 / **92** | 2.4 | 38 | 4.6 |
| | 813 | The slowest | 38 / 89 | 3.2 | 28 | 4.5 |
| | 815 | The slowest | 34 / 85 | 2.5 | 34 | 4.7 |
| 61c641e | 812 | The slowest | 38 / 93 | 2.6 | 36 | 6.4 |
| | 814 | The slowest | 47 / **113** | 2.9 | 39 | 6.8 |
| 102a8a9, half an hour earlier | 401 | The slowest | 27 / **88** | 2.4 | 36 | 4.6 |
| | 403 | The slowest | 27 / 75 | 2.3 | 32 | 4.7 |
| | 405 | Another | 22 / 48 | 2.1 | 23 | 4.5 |
| 61c641e | 402 | Another | 24 / 52 | 2.2 | 24 | 7.2 |
| | 404 | The slowest | 36 / **202** | 2.4 | 84 | 6.7 |
| | 406 | The slowest | 32 / 82 | 2.3 | 36 | 6.7 |

Which machine leads matters more than the build. [The leader's traffic](leader-traffic.md) says where the time goes, and what was tried. The build before those changes, a22d9ef, was not behind the release
here either: in runs of 30 s under the slowest leader with no cap on the disks, its p99 was 72 ms, the release's 147 and 78, and the changed build's 66 and 61.

### T3

The same machines and load for 120 s, with a fault of 3 s every 6 s. A fault of executors hits all 8 of one machine, and a cut takes its signer too. Each store was cut off in turn, and then cut from the
executors' machines alone. The longest waits in ms, killed / paused / cut off:

| Build | Seed | Leader (target 500) | Follower (250) | Executors (250) | Signer (250) | Leader cut from executors and signers (1,000) |
|---|---|---|---|---|---|---|
| fd089b0, before a rebase | 711 | 220 / 491 / 475 | 106 / 109 / 99 | 88 / 201 / 249 | 92 / 97 | Came after the load had ended |
| | 721 | 389 / 424 / **503** | 58 / 73 / 75 | 220 / 206 / **332** | 74 / 93 | With a second store: **4,492** |
| a373af6 | 751 | 237 / 482 / **576** | 111 / 195 / 98 | 153 / **426** / 236 | 96 / 101 | **1,038** |
| Before the client's later hedges came sooner | 701 | 275 / **600** / **554** | 118 / 85 / 111 | 102 / **616** / **683** | 94 / 139 | 747 |
| 61c641e | 731 | 91 / **589** / **516** | 57 / 143 / 97 | **470** / **419** / **489** | 137 / 107 | With a second store: **4,072** |

- **Executors.** In seed 701 the waits fit a hedge that met another executor of the same machine, after which the next came 500 ms later. Up to three now come soon, and a hedge is never a probe of one that has failed.
- **The leader.** 250 ms pass before anyone stands. The rest is an election, a commit, comparing the lanes with the chains, and the backlog, and was not traced. A shorter timeout was not tried.
- **A killed leader** cost more than in the release's one run. In seed 721 it took two elections.
- **Two stores cut from the executors** is [not handled](lost-links.md#limits).

Two more runs are void, through slips of the script: one began late, and one before the last had ended.

### T11

Every machine had 8 cores. A shard had three stores. Three more machines each ran an executor and a signer, three ran a chain each, and two sent the load. There were 160 keys, and chains of 40 times the size.
*Carried* is the highest 5 s step with p99 ≤ 100 ms, and steps are 14.5% apart. *Peak* is the most that became ready in a step.

| One shard | Seeds | Carried | Peak |
|---|---|---|---|
| cfa4e22, before a rebase | 601 | 18,320 | 30,649 |
| fd089b0, before a rebase | 611, 613 | 18,000, none | 33,858, 34,960 |
| a373af6 | 621 | 20,610 | 34,214 |
| 61c641e | 602, 612, 614 | 27,500, 23,598, 27,020 | 40,475, 44,172, 50,375 |

So a shard reaches about three quarters of the release's rate. At its peak the release had fallen behind in following the chains, with a pace of 0.8 to 0.9, where version 4 kept pace.
[The leader's lock](leader-lock.md#version-4-at-one-shards-highest-rate) is the limit. One machine of the three was slower than the others, and led at some time in all but seed 621.

Four shards had six machines for executors and signers, and four for the load. In one run each, no step from 40,000/s had a p99 under 100 ms. The peak was 73,719/s at a373af6 (seed 901), which is 2.2 times one shard's, and
55,256 at the release (seed 902). The three chains' machines were 83 to 88% busy in the first, and no store's was over 56%, so the simulator is the likely limit. Six chains, and 200,000/s, were not tried.

**Overload** on one shard was 10 s each at 30,000, 60,000 and 3,000/s, one run each. 102a8a9 made 33,085/s ready under it and recovered in 0.5 s, with refusals at a p99 of 289 ms, while the generator ran up to 263 ms late. The
release made 43,145/s ready and had not recovered after 10 s, with refusals at 574 ms.

## Wrong clocks, lost power and lost stores (b1d8d14 to 7fa7de9)

Nine machines of [the same kind](#the-machines): 5 stores on 4 cores each, two of 6 cores that each ran a signer and 2 executors, one of 8 for the simulated chains and the load,
and one of 2 for the backup and its target, SeaweedFS. Every run had 3,000 orders/s and, but for seed 905 at 1bfdfe9, a backup going. Clocks were set from the load's before each run,
and `chaos --attach` kept its allowed clock error of 50 ms. These are all ten runs. **No audit or drill found a wrong answer.**

| Fault | Commit | Judged by | Result |
|---|---|---|---|
| The leader's clock 2 h ahead, then 2 h behind | b1d8d14 | `chaos --attach`, seed 901 | All five promises kept; 355,341 confirmed |
| The same | 7fa7de9, before a rebase | Seed 906 | All five kept; 352,796 confirmed |
| All five stores lose power, and four return, twice | f2b23f1 | Seed 902 | All five kept; 491,418 confirmed. A leader after 30.3 and 30.4 s. |
| A second process under the leader's name | 30ef290 | Seed 904 | All five kept; 353,449 confirmed |
| Every store's machine destroyed | e9883a8 | `drill --manual` | 982,265 keys: none ran twice, and none of 104,459 stopped ones ran |
| Every store loses power and its directory | 7fa7de9, before a rebase | `drill` | 73,880 keys, 8,537 stopped: the same |
| Every disk rolled back 12 s | 3576c5e | `drill` | 101,621 keys, 12,148 stopped: the same |

**Clocks.** The machine's real clock was set three times, for 25 s each: ahead, behind, and ahead with the leader killed and restarted meanwhile. `status` named the store within 2 to 2.5 s,
and stopped within a second of the clock being right. Only the kill caused an election. Besides the load's own timed orders, 30 that could not start for an hour and 30 stops that expired in one all still waited afterwards.

**Power.** The stores were frozen together, and then lost power and their unsynced writes. In the first round a slip of the script froze one follower 10 s after the rest. The store left out was first the leader, whose
machine stayed silent, and then a follower. Each came back 50 s after the others, and was healthy within 1.3 s. Another 28,103 orders were never saved.

**The second process.** The leader was cut off, and its name started on an empty directory on the backup's machine. It passed the gate in 1.9 s. Every other node was restarted to take its address.
Two followers were then cut off from the other stores for 6 s, and joined to the old process, so each side had three names. The old process stopped 0.7 s later, and that side elected nobody.

**Restores and the rollback** followed [backup.md](../docs/backup.md) and [recovery.md](../docs/recovery.md), the first by hand.

| | Destroyed | Directories lost | Rolled back |
|---|---|---|---|
| Acknowledged keys / cancellations that the stores had lost | 844 / 108 | 1,968 / 216 | 29,829 / 924 |
| Transactions adopted | 722 | 1,777 | 26,983 |
| Keys restored | 290,845, in 16 s | 42,459 | |
| From the halt to the resume | 128 s | 44 s | 64 s |

New machines took 5 minutes to come, and clients kept trying meanwhile, so most of the first drill's keys had never been saved. Replaying them took 122 of its 128 s.
The rollback halted every chain within a second of the stores' start, with no command.

**The backup's lag, and T1.** All three audits were clean, and all three runs **missed T1's 25 ms**, the first release's too. With one run each, on machines this noisy, they do not show whether the backup moves it.

| Commit | Seed, length | Backup's lag, p50 / worst | Ready p50 / p99 | RPC calls an order |
|---|---|---|---|---|
| e9883a8 | 903, 60 s | 0.50 / 1.25 s | 26 / **69 ms** | 6.75 |
| 1bfdfe9 | 905, 30 s | No backup | 35 / **73 ms** | 4.27 |
| 30ef290 | 905, 30 s | 0.50 / 1.25 s | 36 / **89 ms** | 6.93 |

Each new cluster's first full copy took 14 s and raised `backup_late` for a few seconds. Later ones took 2 to 4 s, so the likely cause is SeaweedFS starting up.

**What went wrong:**

- In seed 901, `status` said `degraded` in 115 of 750 samples with no warning and every node up. Some lane had missed a block, and showed as `stuck`. Since 7fa7de9 that counts only after 10 s, and seed 906 had no such sample.
- During a recovery, `status` advised setting the mode to active, which is refused. Since 7fa7de9 it says to run `kestrel recover`.
- **Not fixed:** `recover resume` ended 173,356 cancelled orders at once. That stalled the leader's state machine, and it handed over. The command still succeeded, in 0.7 s.
- **Not fixed:** after the rollback, `backup verify` exits 1 and asks for `--series`, although nothing is damaged.
- The manual did not say that a restored shard waits for all its stores, that `backup init` must reach the target, that a store's new address needs restarts, or where `drill` gets its `cluster.json`. It now does.

## The first release's figures of speed (b826ffd to 42b11e8)

| Case | Median | Worst | Seeds | Commit | Target |
|---|---|---|---|---|---|
| T11, four shards over one, six chains | **3.02 times** | **2.85** | 803 to 808 | 871ee98 | Met in one pair of three |
| Highest 5 s step carried, four shards | 118,020/s | 118,020 | 804, 806, 808 | 871ee98 | Over 100,000/s |
| The same, one shard | 39,094/s | 34,793 | 803, 805, 807 | 871ee98 | |
| T11 with three chains, one pair | **2.26 times** | | 801, 802 | b826ffd | Missed |
| 100,000/s for 30 s, six chains, p99 | 69 ms | **126 ms** | 816 to 818 | 42b11e8 | Met in two runs of three |
| 120,000/s for 30 s, six chains, p99 | **109 ms** | **127 ms** | 813 to 815 | 42b11e8 | Met in one run of three |
| 80,000 and 100,000/s for 30 s, three chains | | **Fell behind** | 811, 841, 842 | See below | Missed |
| T1, p50 / p99 | 16 / **25.3 ms** | 16 / **28.4 ms** | 821 to 823 | 871ee98 | Met in one run of three |
| T1, three zones, p50 / p99 | 23 / **32 ms** | 23 / **33 ms** | 824 to 826 | 871ee98 | Missed |
| T3, longest wait | 765 ms | 765 ms | 834 to 836 | 871ee98, ea17439 | Met |
| T3, three zones, longest wait | 523 ms | 768 ms | 831 to 833 | 871ee98 | Met |

These are simulator figures. The tables below hold all 30 runs. Every audit was clean, every order became ready, and there was no no-op.
Only T3 had elections or lease moves. The machines were of [the same kind](#the-machines) as before, but other ones, so a change from the older figures is not the code's alone.

### Shards

Every machine had 8 cores. A shard had three for its voters, and two that each ran an executor and a signer. Each chain had one, six sent the load, and one
coordinated and audited. There were 160 keys and the chains were sized 40 times the default. Chains and loaders ran with `GOGC=400`. `clock_error_ms` was 3.4 to 5.2, and 7.1 and 8.3 in the first pair.

**Machines were assigned before any run**, by the time of a small job on all cores at once. The three fastest ran chains (0.14 to 0.15 s), the next 12 stores (0.15 to 0.21 s),
the next 8 executors (0.22 to 0.27 s), and the slowest the load (0.26 to 0.30 s). Stores and executors were dealt back and forth into four groups of like speed, A to D. One shard ran on A, B and C in turn, and four on all of them.

**Three chains were the limit**, since a simulated chain cannot use more than one machine. In the first pair, which had four loaders, their machines reached 6.6 to 7.1 cores. Four shards had a p99 of 81 ms at
122,856/s, but confirmations had fallen behind. So later runs had **six chains**, each default one twice, with a sixth of the orders each. That departs from the standard load. The three added machines took 0.22 to 0.25 s.

The coordinator was built with steps 6% apart: 18 from 18,000 and 57,600/s in the first pair, and then 12.

| Seeds | Chains | One shard on | One carried | Four carried | Gain | Most made ready in a step, one / four |
|---|---|---|---|---|---|---|
| 801, 802 | 3 | A | 40,696 | 91,805 | **2.26** | 48,077 / 137,122 |
| 803, 804 | 6 | A | 34,793 | 118,020 | 3.39 | 46,848 / 156,119 |
| 805, 806 | 6 | B | 43,926 | 125,102 | **2.85** | 48,378 / 157,834 |
| 807, 808 | 6 | C | 39,094 | 118,020 | **3.02** | 49,958 / 156,065 |

Each step's p50 / p99 in ms, with the carried step in bold:

| One shard | 803 | 805 | 807 | Four shards | 804 | 806 | 808 |
|---|---|---|---|---|---|---|---|
| 26,000 | 25 / 68 | 21 / 206 | 20 / 207 | 83,200 | 18 / 83 | 20 / 100 | 20 / 40 |
| 27,560 | 27 / 68 | 20 / 57 | 21 / 57 | 88,192 | 19 / 56 | 21 / 42 | 20 / 38 |
| 29,213 | 32 / 300 | 23 / 87 | 21 / 86 | 93,483 | 22 / 124 | 23 / 119 | 21 / 47 |
| 30,966 | 27 / 88 | 22 / 116 | 23 / 94 | 99,092 | 21 / 106 | 22 / 153 | 22 / 66 |
| 32,824 | 31 / 91 | 23 / 150 | 22 / 180 | 105,038 | 21 / 161 | 26 / 191 | 22 / 130 |
| 34,793 | **33 / 71** | 23 / 136 | 21 / 59 | 111,340 | 22 / 90 | 25 / 175 | 22 / 55 |
| 36,881 | 38 / 145 | 25 / 130 | 23 / 49 | 118,020 | **23 / 93** | 25 / 226 | **23 / 99** |
| 39,094 | 40 / 159 | 28 / 121 | **22 / 51** | 125,102 | 27 / 179 | **26 / 94** | 25 / 294 |
| 41,440 | 130 / 1,364 | 29 / 187 | 27 / 148 | 132,608 | 31 / 298 | 27 / 132 | 27 / 213 |
| 43,926 | 77 / 173 | **27 / 81** | 34 / 170 | 140,564 | 30 / 148 | 29 / 263 | 30 / 161 |
| 46,562 | 162 / 2,384 | 44 / 193 | 36 / 1,065 | 148,998 | 34 / 256 | 37 / 430 | 33 / 625 |
| 49,355 | 201 / 3,172 | 73 / 530 | 84 / 1,166 | 157,938 | 45 / 1,143 | 45 / 521 | 32 / 1,055 |

**With six chains the tail sets the gain.** Every run reached its last step, with a pace of 0.99 or more, and no machine under load used more than 6.2 of its 8 cores over 5 s. Bursts of slow orders, mostly
under a second long, put steps over 100 ms, also below the carried one. Their cause was not traced. In seeds 805 to 808, pings to the loaders stalled for up to 312 ms in the first 6 s, just after the previous run's memory was freed.

Steady runs of 30 s on four shards (`--case T10`), in the order run, each on a new cluster that had idled for 25 s:

| Seed | Commit | Chains | Load | p50 / p99 / longest | Pace | Kestrel's cores |
|---|---|---|---|---|---|---|
| 811 | ea17439 | 3 | 100,000/s | 1,277 / **26,562** / 30,884 ms | **0.61** | 35.2 |
| 812 | ea17439 | 6 | 100,000/s | 22 / 51 / 123 ms | 1.00 | 36.4 |
| 813 | 42b11e8 | 6 | 120,000/s | 27 / 80 / 170 ms | 1.00 | 41.1 |
| 814 | 42b11e8 | 6 | 120,000/s | 27 / **109** / 1,167 ms | 1.00 | 40.8 |
| 815 | 42b11e8 | 6 | 120,000/s | 29 / **127** / 272 ms | 1.00 | 40.6 |
| 816 | 42b11e8 | 6 | 100,000/s | 26 / **126** / 598 ms | 1.00 | 38.1 |
| 817 | 42b11e8 | 6 | 100,000/s | 28 / 67 / 201 ms | 1.00 | 38.3 |
| 818 | 42b11e8 | 6 | 100,000/s | 30 / 69 / 302 ms | 1.00 | 39.0 |
| 841 | 42b11e8 | 3 | 80,000/s | 38 / **9,796** / 13,419 ms | **0.75** | 34.2 |
| 842 | b826ffd | 3 | 80,000/s | 33 / **17,686** / 20,347 ms | **0.62** | 33.4 |

**The machines slowed as these runs went on.** The cores that the host took from the worst executor's machine rose from 0.1 in seed 813 to 1.2 in seed 817. After seed 841 the small job took 0.27 to 0.50 s, and over twice
as long as before on the chains' machines. Seed 816's worst second came with slow pings to four machines. In seeds 811 and 841 the chains' machines reached 7 cores, waits soared after 9 and 13 s, and executors found the newest blocks too old.
Seed 842 went back to the commit of seed 802, which had carried 91,805/s. It fell behind too, so the later commits are not the cause.

### T1 and T3

5 stores and 3 signers had 4 cores each. Three machines of 8 cores ran 8 executors each, with `--cpus 2`, and one more ran the chains and the load, so one clock measured each wait. The small job took 0.15 to 0.38 s.
The zones held 2, 2 and 1 stores, and a signer and 8 executors each. They added about 2 ms to round trips of 1 to 2 ms. The shards' runs went on meanwhile, on their own machines.

| T1's seed | 821 | 822 | 823 | 824, zones | 825, zones | 826, zones |
|---|---|---|---|---|---|---|
| p50 / p99 / longest, ms | 16 / **28.4** / 116 | 16 / **25.3** / 67 | 16 / 23.8 / 149 | 23 / **31.7** / 51 | 23 / **32.7** / 52 | 23 / **30.9** / 55 |

Each had pace 1.00, fees 1.005 times the least, and no bump. The slowest of the five stores' machines led all six, from the second zone.

T3 was T1's load for 145 s, with 21 faults of 3 s. Every store, one signer and one machine of 8 executors were killed, paused and cut off in turn. Each fault of a leader caused one election, and there were no others.
The longest waits in ms, killed / paused / cut off:

| Seed | Commit | Zones | Faults of a leader | Leader | Follower | Executors | Signer | Exclusive orders |
|---|---|---|---|---|---|---|---|---|
| 831 | 871ee98 | Yes | 7 | 144 / 398 / 483 | 65 / 39 / 52 | 244 / 449 / **768** | 76 / 96 / 91 | 1,422 |
| 832 | 871ee98 | Yes | 9 | 218 / 415 / 434 | 46 / 40 / 40 | 72 / 453 / **523** | 87 / 84 / 84 | 439 |
| 833 | 871ee98 | Yes | 9 | 206 / **502** / 439 | 46 / 41 / 43 | 74 / 444 / 461 | 84 / 90 / 88 | 1,999 |
| 834 | 871ee98 | No | 10 | 144 / 365 / 412 | 30 / 30 / 28 | 54 / 424 / **765** | 71 / 71 / 82 | 1,262 |
| 835 | ea17439 | No | 8 | 160 / 380 / 354 | 40 / 31 / 44 | 71 / 431 / **539** | 71 / 83 / 81 | 2,799 |
| 836 | ea17439 | No | 10 | 137 / 385 / 392 | 50 / 28 / 26 | 71 / **765** / 549 | 72 / 81 / 83 | 2,094 |

Exclusive orders are counted apart, and [wait for their tag's previous order](#t3-met). They waited up to 2,431 ms in T1, with no fault. No lane stood at one nonce for over 3 s.

## The figures of b7cb5eb

| Case | Median | Worst | Seeds | Target |
|---|---|---|---|---|
| Power loss: one store 10 times, all five 5 times | **All five promises kept** | | 701 | Met |
| T1, p50 / p99 | 22 / **37 ms** | 24 / **39 ms** | 711 to 713 | Missed |
| T1, three zones, p50 / p99 | 31 / **48 ms** | 32 / **49 ms** | 721 to 723 | Missed |
| T3, three zones, longest wait | **502 ms** | | 731 | Met |

These are all eight runs of that commit, and simulator figures. Every audit was clean. They had nine machines of [the same kind](#the-machines): 5 stores on 4 cores each,
placed 2, 2 and 1 in three zones; 8 cores in each zone for a signer and 8 executors; and 8 cores in the first zone for the chains and the load.

**Power loss** replaces [seed 641](#power-loss), with the same load, faults and allowed clock error of 50 ms. This time the clocks were set first: they were within 0.6 ms of the load's
before the run, and 6.2 ms after it. Six of the ten single losses hit the leader. Before each total loss the stores were frozen within 0.24 s of each other, and then lost power together.
338,105 orders confirmed, 70,425 rightly failed, 118 still rested, and no accepted order was lost. Another 6,963 were never saved.

**T1** had pace 1.00, fees 1.005 times the least, and no bump, no-op, election or lease move. The zones added about 2.3 ms to a round trip, and 9 ms to the median wait.
The same machine led all six runs, from the second zone.

| Seed | Zones | Ready p50 / p99 / longest | Ping from the load to the leader, p50 / p99 | Cores that the host took from the leader | And from the worst executors' machine |
|---|---|---|---|---|---|
| 711 | No | 22 / 33 / 77 ms | 2.2 / 5.3 ms | 0.05 | 0.40 |
| 712 | No | 22 / 37 / 107 ms | 2.1 / 4.1 ms | 0.06 | 1.07 |
| 713 | No | 24 / 39 / 193 ms | 2.2 / 5.2 ms | 0.21 | 0.95 |
| 721 | Yes | 31 / 47 / 88 ms | 4.9 / 8.5 ms | 0.11 | 0.23 |
| 722 | Yes | 31 / 49 / 248 ms | 4.4 / 7.0 ms | 0.06 | 1.02 |
| 723 | Yes | 32 / 48 / 174 ms | 4.4 / 7.8 ms | 0.11 | 0.85 |

Each run's longest wait fell in its first second.

**T3** had 21 faults of 3 s: every store, and two machines that each held a signer and 8 executors, were killed, paused and cut off in turn. Ten faults hit the leader, and there were ten elections.
Every order became ready, with no no-op. The longest waits were 398 / **502** / 481 ms for a leader killed / paused / cut off, 129 ms for a follower, and 127 / 483 / 468 ms for executors and their signer.
Of the 4,351 exclusive orders, which are counted apart, the slowest waited **2,549 ms**. That fits a [wait for its tag's previous order](#t3-met), but the record was not kept, so it was not traced.

## The figures of 975433a

| Case | Median | Worst | Seeds | Target |
|---|---|---|---|---|
| T11, four shards over one | **3.86 times** | **2.37** | 601 to 606 | Met in two pairs of three |
| Highest 5 s step carried, four shards | **59,098/s** | 53,603 | 602, 604, 606 | 100,000/s missed |
| The same, one shard | 17,729/s | 13,891 | 601, 603, 605 | |
| Highest rate held for 30 s, four shards | **70,000/s**, at p99 95 ms | 85,000/s fell behind | 611, 612 | 100,000/s missed |
| T1, p50 / p99 | 29 / **49 ms** | 31 / **54 ms** | 621 to 623 | Missed |
| T3, longest wait | **548 ms** | | 631 | Met |
| Power loss: one store 10 times, all five 5 times | No accepted order lost | | 641 | [**Audit failed as run**](#power-loss) |

These are all 13 runs of that commit, and simulator figures. Twelve audits were clean. The other was told that clocks were within 50 ms
when they were not, and its record passes with the measured offsets. The sections down to [Power loss](#power-loss) describe these runs.
The design changes since [3bfb1bf](#earlier-runs) are in [early-handout.md](early-handout.md), [overload.md](overload.md) and [following.md](following.md).

## The machines

21 virtual machines with AMD EPYC cores, 4 GiB a core and ext4, on hosts shared with other tenants. Their network is a tunnel that runs on the
machines' own cores, with round trips of 1 to 3.5 ms at the median. The same small job took 0.23 to 0.62 s, depending on the machine. Settings were
the defaults, and the API served TLS.

- **T11 and the highest rate.** Each shard had 3 voters on 4 cores each, and an 8-core machine for an executor and a signer. Each chain had an
  8-core machine, and two more sent the load. There were 160 keys, and chains sized 40 times the default. Clock error was under 9 ms.
- **The rest.** 5 stores and 3 signers on 4 cores each, 24 executors on four machines of 8, and 16 keys. One 8-core machine, which was never failed,
  ran the chains and the load, so one clock measured each wait.

Pings ran beside every run. They stalled for up to 244 ms in the first 11 s of seeds 603 and 605. Three took 65 to 73 ms in seed 612, and one 122 ms in seed 623,
whose last 20 s they missed. No other took over 60 ms under load. The long stalls were on the machine that had just ended a large audit, and a third
such audit brought them on again, so freeing much memory is the likely cause.

## T11

Steps lasted 5 s and were 5% apart: the coordinator, and no node, was built with another `rampGrowth`. *Carried* is the highest step with p99 ≤ 100 ms at
which confirmations had not fallen behind, even if a lower step missed. The one-shard runs used the machines of three different shards. No run had an election or a lease move.

| Seeds | One carried | Four carried | Gain |
|---|---|---|---|
| 601, 602 | 17,729 | 68,413 | **3.86** |
| 603, 604 | 13,891 | 53,603 | **3.86** |
| 605, 606 | 24,947 | 59,098 | **2.37** |

**The gain depends on which shard is the yardstick.** Keys are spread evenly, so four shards go at the pace of the slowest. The ratio of the
medians is 3.33. It is also a measure of the tail: every one-shard run kept pace to its last step, 27,504/s, and four shards did not at 85,000/s,
which is 3.1 times that.

Each step's p50 / p99 in ms, with the carried step in bold:

| One shard | 601 | 603 | 605 | Four shards | 602 | 604 | 606 |
|---|---|---|---|---|---|---|---|
| 12,000 | 24 / 39 | 47 / 505 | 21 / 351 | 40,000 | 23 / 41 | 26 / 45 | 24 / 46 |
| 12,600 | 26 / 69 | 45 / 353 | 21 / 588 | 42,000 | 23 / 45 | 26 / 59 | 26 / 57 |
| 13,230 | 26 / 64 | 52 / 116 | 20 / 51 | 44,100 | 24 / 50 | 28 / 59 | 25 / 50 |
| 13,891 | 26 / 67 | **50 / 100** | 21 / 46 | 46,305 | 24 / 52 | 27 / 64 | 25 / 59 |
| 14,586 | 26 / 163 | 65 / 177 | 21 / 50 | 48,620 | 24 / 52 | 28 / 54 | 28 / 80 |
| 15,315 | 28 / 70 | 41 / 126 | 20 / 41 | 51,051 | 25 / 54 | 29 / 61 | 33 / 110 |
| 16,081 | 28 / 114 | 44 / 128 | 20 / 47 | 53,603 | 26 / 55 | **27 / 64** | 31 / 108 |
| 16,885 | 30 / 1,047 | 51 / 111 | 21 / 60 | 56,284 | 30 / 66 | 29 / 79 | 31 / 111 |
| 17,729 | **32 / 99** | 47 / 238 | 24 / 54 | 59,098 | 31 / 67 | 29 / 91 | **31 / 75** |
| 18,615 | 36 / 270 | 67 / 1,155 | 22 / 65 | 62,053 | 30 / 93 | 31 / 329 | 31 / 268 |
| 19,546 | 53 / 250 | 65 / 1,192 | 23 / 66 | 65,155 | 29 / 88 | 35 / 165 | 35 / 104 |
| 20,524 | 49 / 148 | 104 / 1,121 | 24 / 62 | 68,413 | **30 / 84** | 40 / 831 | 42 / 147 |
| 21,550 | 50 / 213 | 90 / 1,324 | 26 / 81 | 71,834 | 31 / 227 | 42 / 499 | 39 / 128 |
| 22,627 | 50 / 140 | 64 / 144 | 28 / 73 | 75,425 | 32 / 143 | 47 / 331 | 49 / 285 |
| 23,759 | 50 / 1,147 | 95 / 1,271 | 28 / 79 | 79,197 | 36 / 312 | 40 / 278 | 53 / 1,359 |
| 24,947 | 46 / 152 | 140 / 1,327 | **30 / 83** | 83,157 | 40 / 214 | 55 / 326 | 54 / 478 |
| 26,194 | 60 / 192 | 136 / 1,183 | 32 / 153 | 87,314 | 44 / 582 | 53 / 608 | 60 / 1,025 |
| 27,504 | 68 / 177 | 235 / 2,182 | 39 / 262 | 91,680 | 51 / 1,523 | 61 / 1,021 | 96 / 3,118 |

Two steady runs of 30 s on four shards:

| Seed | Load | p50 / p99 / longest | Pace | Kestrel's cores |
|---|---|---|---|---|
| 611 | 70,000/s | 32 / 95 / 523 ms | 1.00 | 23.0 |
| 612 | 85,000/s | 40 / 398 / 1,582 ms | **0.95** | 25.7 |

Cores in use on the busiest machine of each kind, at the carried step / the top step:

| | 601 | 603 | 605 | 602 | 604 | 606 | 611 | 612 |
|---|---|---|---|---|---|---|---|---|
| Store, of 4 | 2.0 / 2.3 | 2.1 / 3.0 | 2.4 / 2.7 | 2.2 / 2.5 | 2.1 / 2.7 | 2.2 / 2.9 | 2.4 | 2.3 |
| Executor and signer, of 8 | 4.2 / 4.4 | 3.5 / 4.9 | 4.4 / 4.1 | 4.4 / 5.1 | 4.0 / 4.8 | 4.1 / 4.9 | 3.7 | 4.6 |
| Chain, of 8 | 1.6 / 2.3 | 1.4 / 2.0 | 2.0 / 2.1 | 5.5 / 6.7 | 4.3 / 7.1 | 4.9 / 6.8 | 4.8 | 6.2 |
| Load, of 8 | 1.2 / 1.3 | 1.0 / 1.3 | 1.3 / 1.4 | 2.2 / 2.8 | 2.0 / 3.4 | 2.0 / 3.7 | 2.3 | 3.1 |

At 85,000/s the queue stayed short, while orders that were sent and not yet seen in a block grew from about 100,000 to 340,000. The chains' machines
were the fullest. Whether the chains or their followers fell behind was not traced.

**Trials with a debug build** came first, on the same machines. At c22a426, with steps 8% and 6% apart, four shards carried 59,983/s (seed 501) and one
18,735/s (seed 502), with clean audits. Network stalls spoilt the first 25 s of seed 501, and it had one election. Four more trials at 70,000/s have no
result, because a script's time limit ended them during the audit.

## T1: missed

3,000 orders/s for 60 s, three runs in a row on one cluster. Each had pace 1.00, fees 1.005 times the least, and no bump, no-op, election or lease move.
Kestrel used 6.6 to 6.7 cores.

| Seed | Ready p50 | Ready p99 | Longest | Accepted p50 | Included p50 / p99 | Cores that the host took from the leader |
|---|---|---|---|---|---|---|
| 621 | 31 ms | **54 ms** | 90 ms | 17 ms | 223 / 2,987 ms | 0.73 |
| 622 | 29 ms | 48 ms | 103 ms | 16 ms | 222 / 2,986 ms | 0.73 |
| 623 | 23 ms | 49 ms | 214 ms | 12 ms | 218 / 2,979 ms | 0.16 |

That is worse than 3bfb1bf on other machines, and than the [early hand-out's trials](early-handout.md#figures). The likely cause is the leader's machine, one of the
two that their hosts slowed most: pings to it took 3.1 ms, against 2.2 to 2.4 for the three unaffected stores. T3 followed on the same cluster, mostly under other leaders, and had a p50
of 20 ms with its faults.

## T3: met

T1's load for 141 s, with a fault of 3 s every 6 s. Every store, one machine with 6 of the 24 executors, and one signer were killed, paused and cut off in turn.
Five faults hit the leader, and there were five elections. Every order became ready, with no no-op. The longest waits, in ms:

| Leader killed / paused / cut off | Follower | Executors killed / paused / cut off | Signer |
|---|---|---|---|
| 308 / 420 / 463 | 52 | 61 / 433 / **548** | 109 |

Exclusive orders are counted apart. One of 4,197 waited **2,057 ms**, and no other over 462. It was waiting for its tag's previous order, as it must.
That one came 11 ms before it, on the chain that takes up to three blocks of 1 s to include, and was included 2,001 ms after it. The order was then checked at that very
block. The waits of 2.5 s in earlier runs fit the same cause.

## Power loss

`kestrel chaos --attach --rate 2000 --minutes 3.2 --seed 641`, then `kestrel audit`. A power loss killed a machine's programs without closing their connections, and
dropped its unsynced writes. Each store lost power twice on its own, and six of those ten losses hit the leader. Then all five lost it, five times. Their machines could only be hit in
turn, so the stores were first frozen together, within 10 ms; once the leader froze 1 s late. Every store started again on its own directory, and after a total loss there was a leader within 2 s.

**Both audits failed, with 29,864 violations**: 29,223 `unchecked`, 396 `outside_its_time`, 175 `ran_after_cancel` and 70 `untrue_reason`. Each of those rules compares
the leader's clock with the load's or a chain's. Measured afterwards, two stores' clocks were 171 and 85 ms ahead, and `--clock-error` had been left at 50 ms. Every
example that the audit printed fell in those two stores' terms. The run was not repeated, but its record was audited again:

| Clock error allowed | Result |
|---|---|
| 100 ms | Fails |
| 175 ms | All five promises kept |
| 50 ms, plus each of the two offsets during that store's terms | All five promises kept |

By the last, 337,967 orders confirmed, 70,000 rightly failed, 167 still rested, and **no accepted order was lost**. Another 7,386 were never saved.
`bench --cluster` measures clocks, and `chaos --attach` takes them on trust.

A separate check listed all 29,864, because each of those four rules can also fail for a reason that involves no clock. None did. All fell in those two stores' terms, and each was smaller than
that store's offset. The record bounds the offsets by itself, since a signature comes after its order and before its arrival at the chain: 161 to 173 ms, and 78 to 88. It also passes with only 5 ms on top of
each leader's offset. The drift did have an effect: by the load's clock, 396 orders were signed 100 to 150 ms before their `not_before`, and 70 expired up to about 160 ms early. By the leader's own clock none of them was early.

Two earlier runs kept all five promises as run: seed 102 at c89ced0 (5 single and 4 total losses, 211,690 confirmed) and seed 401 at 3bfb1bf (10 and 5, 338,154).

**Can this test fail?** At c89ced0 the same loss was given to three stores built without the log's sync. They came back with 9 s of accepted orders gone from the log, and the
run failed, though as "a shard has no leader". A saved state that is ahead of every log would explain it. A node that is elected in that condition now stops, and says so.

## Slow and full disks (c89ced0)

2,000/s for 75 s with seed 103, and a clean audit.

| The leader's disk | What happened | Longest wait |
|---|---|---|
| Capped to 10 operations and 1 MiB a second | It handed over after 2.7 s | 181 ms |
| Left with 500 MB, under `min_free_disk` | **It went on leading, and refused every order**, although four followers had room | 15 s |
| Then filled to the last byte | It handed over and exited. With room made, it rejoined in 0.6 s. | |

The second row was a bug. Since 42e07be such a leader hands over, at most once in 10 s because every voter may be as full. A test on one machine shows that; this run was not repeated.

## The deployment guide

At c9b3005 every step worked, and a store was replaced under 1,000 orders/s with a clean audit. The guide gained `runuser`, and a note that signers look down while they decrypt keys.

At 8c2cbc5, 11 machines each booted a clean Debian 12 under `systemd-nspawn`. `/proc` showed each node with its own user, no capabilities, a system call filter and a read-only root.
The units came back after a reboot.

| Run | What happened meanwhile | Result |
|---|---|---|
| 1,000/s for 275 s, seed 221 | `kill -9` of each store, a signer and an executor; a lost disk; a new key; the leader replaced; a new authority; a key retired | Clean audit. p99 73 ms, longest wait 239 ms. |
| 1,000/s for 5 s, seed 222 | Before it, four stores were stopped for good, and the shard was regrown to three from the fifth. | Clean audit |

A rehearsal found a bug, and its three audits could not finish: an executor answered 404 for the journal of any key that was not in its own configuration. e5332ad fixed it, after this run.

## Earlier runs

These were on other machines of the same kind. Audits were clean unless it says otherwise. *Zones* are three, with about 2 ms added between them.

| Case | Commit | Seeds | Result |
|---|---|---|---|
| T1, p50 / p99 | d36db77 | 111 to 113 | 34 to 53 / 61 to 95 ms |
| | 8c2cbc5 | 331 | 21 / 47 ms |
| | 3bfb1bf | 431 to 433 | 24 to 25 / 35 to 41 ms |
| T1, zones | b01705e | 131 to 133 | 43 to 62 / 71 to 97 ms |
| | 3bfb1bf | 461 to 463 | 33 to 35 / 56 to 66 ms |
| T3, longest wait | b01705e | 121 | 543 ms |
| | 8c2cbc5 | 341 | Void, with **no audit** |
| | 3bfb1bf | 441 to 443 | 774, 770, 772 ms |
| T3, zones | d03002f | 141 | 519 ms |
| | 3bfb1bf | 451 to 453 | 468, 491, 642 ms |
| T11, voters on 2 cores | 8c2cbc5 | 303, 304 | 26,627 over 9,013/s: 2.95. Seed 301 carried no step. |
| T11, voters on 1 core | 8c2cbc5 | 311 to 314 | Only seed 313 carried a step, 4,580/s. Each had 1 to 7 elections. |
| | 3bfb1bf | 412 to 417 | Gains of 4.20, 2.23 and 2.46; four shards carried 18,003 to 21,883/s. A pilot, seed 411, carried 6,000 on one. |
| T11, voters on 4 cores | 3bfb1bf | 421 to 426 | Gains of 2.03, 3.46 and 2.12; four shards carried 32,060, 57,330 and 47,166/s. **Seed 422's audit failed.** |
| One shard, steady | 8c2cbc5 | 302, 321, 322 | At 8,000, 10,000 and 7,000/s, p99 was 147, 344 and 1,439 ms. The network stalled in the last two. |
| Four shards, 30 s | 3bfb1bf | 472, 471 | 45,000/s held, at p99 163 ms. 60,000/s had pace 0.63. |

- **Round trips set T1's median.** In seed 331, six round trips and two syncs came to 8 to 19 ms of the 21. Adding 1.8 ms between zones added 9 ms. That led to the early hand-out.
- **A leader's work does not grow with the shards.** It cost 71 µs an order alone, and 73 as one of four. On a slower machine it cost 100, and that shard set the rate.
- **Do not shrink voters to spare the rig.** On one core, each checkpoint raised the longest wait from about 80 ms to between 250 and 570 (84984b0 came later). Fsync and untouched memory
  were wrong guesses at the cause.
- **Following the chains was the limit** at 60,000/s, while each shard read every receipt. [following.md](following.md#with-several-shards) has the cure.
- **A short stall can cost a second**, because a refusal says to retry after 1 s. That fits the steps whose p99 is just over 1,000 ms, then and now.
- **Seed 422's audit.** A ramp to 94,712/s left the followers 880,000 orders behind, with blocks of up to 267 MB of receipts. One order of 2,948,562 confirmed 108 s after it was accepted, when
  the audit had stopped waiting, and was reported as `never_ended`. It was late and not lost.
- **The void run's dead chain** took no order from the first second. That was most likely the scripts' fault. Executors that start before the old chain's process is killed remember its height, and rightly
  distrust the new chain until it is as high. Three later trials did that, and each was blocked for as long as the old chain had lived.
