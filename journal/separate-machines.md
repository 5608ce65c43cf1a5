# Separate machines

One machine cannot show whether fsync is honoured, what a network costs, or whether shards add capacity.

## The machines

Virtual machines with AMD EPYC cores, 4 GiB a core and ext4, on hosts shared with other tenants. Their network is a tunnel that
runs on the machines' own cores. An idle round trip, timed as a TCP connect, was 1.2 to 3.9 ms at the median, depending on the pair,
and mostly 2 to 9 ms at p99. The one machine that was sampled under load lost 16% of its time to the host. So these waits are worse
than a real local network would give, and they drift from minute to minute.

Unless a section says otherwise: 5 stores on 4 cores each, 3 signers on 2 cores each, 24 executors on six machines of 4 cores, and
16 keys. One 8-core machine, which was never failed, ran the three chains and the load, so one clock measured each wait. Settings
were the defaults, and the API served TLS.

## The deployment guide (c9b3005)

Making the cluster, installing each role's files, founding, starting and replacing a store all worked. The replacement ran under
1,000 orders/s: the new store had caught up 0.6 s after it first heard of the shard, the old one exited, and the audit was clean.

- The machines had no `sudo`. The guide now uses `runuser`, as its other steps are root's anyway.
- Signers showed as down for 13 s while they decrypted 16 keys on 2 cores, and logged nothing meanwhile. The guide now says so.
- They had no running systemd. Each unit's `ExecStart` was run as the unit's user, so the sandbox settings are still untested.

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

This was before 25b7f9f, which replicates one entry while the last is applied, and was not repeated after it.

**Can this test fail?** The same loss was given to three stores built without the log's sync. They came back at term 1, with
9 s of accepted orders gone from the log, and the run failed. It failed as "a shard has no leader", not as lost orders: the store that
was elected never began to serve and did not log why. The cause was not found; a saved state that is ahead of every log would explain it.
A node that is elected in that condition now stops, and says so.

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

## T11: not measured

It needs 20 store machines, and about as many for the other roles. Three tries to get machines failed: for 44, for 18
and for 12. So there is no figure for one shard or for four, and nothing here shows that shards add capacity. The sidecars that
it needs have run only on loopback: four shards, two loaders and a ramp to 800 orders/s, with a clean audit.
