# Elections: fast, and not needless

No order may wait a second when a store node fails, and the wait includes finding the new leader. But the nodes may share
a saturated machine, where a short timeout deposes healthy leaders.

## Followers do not tick Raft

The library waits a random time between one and two timeouts, from a source that cannot be seeded. Here followers forget
their leader together, after one timeout or when its connection closes, and stand 20 ms apart in a fixed order. A pre-vote
that arrives just before a follower gives up is kept and answered then. Of two pre-votes that cross, the worse one yields.
The core is thereby deterministic, which the simulation needs anyway.

`BenchmarkFailover` times a fault of the leader until another has committed, with five processes at 1,000 entries/s:

| Machine | Killed, p50 / worst ms | Paused, p50 / worst ms | Extra terms |
|---|---|---|---|
| Lightly shared, before one follower was batched; 40 runs each | 9 / 17 | 251 / 267 | 0 |
| Load average near 100, with batching; 50 runs each | 21 / 71 | 266 / 305 | 0 |

## Short against long, under CPU load

All five nodes ran on two cores, each with 2 or 6 spinning goroutines (`-busy`), while other work used the machine too. A
commit then took about 55 ms or 150 to 200 ms. The heartbeat was 4/25 of the timeout. Each figure is one run: 40 or 60 s
with no fault, or 20 pauses of the leader with 2 spinners.

My first version dropped every tick that it missed, so that a descheduled node would never blame its leader. That
overshot: a starved node's clock ran at about a third of real time, and a shorter timeout bought almost nothing. The
second makes up missed ticks, but at most one heartbeat's worth at each wake-up.

| Missed ticks | Timeout | Needless elections, 2 and 6 spinners | Paused leader, p50 / worst ms |
|---|---|---|---|
| dropped | 100 ms | 0 and 1 | 777 / 993 |
| dropped | 250 ms | 1 and 0; in a second run 0 and 0 | 830 / 954; 807 / 1,034 |
| dropped | 1 s | 0 and 0 | 1,231 / 1,415 |
| made up | 100 ms | 0 and 17 | 421 / 673 |
| made up | 250 ms | 0 and 0 | 481 / 742 |

The rows for 100 ms and 1 s with dropped ticks, and the first run at 250 ms, counted new leaders. The rest counted terms.
The first version is in commit 992ad64.

I chose 250 ms with ticks made up. It was the only setting with neither needless elections nor a pause near a second. At
100 ms the elections also cost 15% of the throughput. Starvation does blur the order of standing: those 20 pauses took 3
extra terms.

## Stalls

A leader whose disk hangs still sends heartbeats, so nobody deposes it. It hands over after 625 ms in one sync or one call
of the state machine. For the disk it does so only if a follower has synced further: when all nodes share a stalled disk,
an election would need that disk too. The 625 ms is not measured. It leaves time for a hand-over within the second.

## Backing off

On starved machines leaders changed without end. The logs showed three ways out of office: followers timed out, the leader
missed its quorum, or its state machine counted as stalled. Each time the successor was as slow. None of the three limits ever grew.

A longer fixed timeout would cost every real failover. Doubling at every election, which I did not build, would also slow
a run of real failures. So the shard doubles all three limits only when the leader that was given up on is heard again
within the longest timeout, since only then would waiting have helped. Whoever hears it tells the others: a deposed leader
often speaks to its successor alone. The limits stop at eight times the plain ones. They return to those once the plain
ones would have sufficed for 10 s, so a shard that is still starved does not find that out by another election.

Raft's quorum check has a fixed period, so the leader now counts answers itself. The gate's rules are unchanged. Only the wait
before a node below its floor asks for another grows too, or it would go back to the gate just when its vote is needed.

In the core's simulation, with five voters, ten seeds of 60 s each, and delays drawn evenly up to the figure given:

| Starved | Leaders elected a run: before, after | Time with no leader serving: before, after |
|---|---|---|
| Each node pauses for 0.8 s, about half of the time | 19.5, 1.9 | 4.1%, 0.2% |
| Each sync takes 1.5 s | 16.6, 2.1 | 93.7%, 12.2% |
| Each call of the machine takes 1.5 s | 72.3, 2.0 | 86.9%, 8.5% |
| Each message takes 1.5 s | 8.6, 1.3 | 99.4%, 15.1% |

With slow syncs, doubling alone left 25.2%: a voter stood as soon as its own vote was synced, and so ended an election
that was waiting for other disks. Stopping its clock during the sync gave 17.4%. Waiting twice as long as its own last sync
took gave the 12.2%, and changes nothing on a fast disk.

On real processes, 5 stores, 3 executors and 2 signers shared one core with 120 busy loops for 45 s, at 200 orders/s. The
rest of the machine was shared too. Each figure is one run, and the count of leaders includes the first. No run broke a promise.

| Core | | Leaders | Confirmed | Unanswered tries |
|---|---|---|---|---|
| An ordinary one | before | 10 | 7,470 | 4,714 |
| | after | 2; 2 | 7,469; 7,709 | 3,691; 3,402 |
| The one that takes the disk's interrupts | before | 11; 11 | 2,905; 2,894 | 23,887; 25,706 |
| | after | 3 | 3,008 | 24,277 |

The first "after" run lacked the wait for slow syncs. I expected more orders to confirm, and they did not: a steady leader
does not make up for missing CPU, and leases went on moving.

`BenchmarkFailover`, 20 runs each on six shared cores, is as before: killed, p50 15 ms and worst 67 ms; paused, 251 and
283 ms; no extra terms. It now leaves the leader paused for 2.5 s. The price is that a leader which pauses for under 2 s and
wakes, time after time, is replaced after 250 ms, then 500 ms, 1 s and 2 s.

## A punctual leader is missed sooner

A paused leader cost 358 to 407 ms in T3, against a target of 350. Traces showed 245 ms until the election was over, and 10 to 30 for comparing the lanes. The rest was the backlog, which clients' hedges
double. So the timeout is most of the wait, and the backlog grows with it.

A fixed 100 ms had needless elections, as above. But a starved machine makes heartbeats late long before it stops them. So a follower that has missed none for 10 s now waits three fifths of the timeout.
If that deposes a live leader, the shard goes back to the plain timeout, and doubles it only after another mistake.

With 5 stores and 1,000 orders/s on machines of 8 cores, a paused leader then cost 187 to 242 ms and one that was cut off 206 to 296, in four runs.

On [separate machines](leader-traffic.md#where-an-orders-time-goes) at 3,000/s, three pauses cost 470, 402 and 480 ms, against a target of 500. Most of that is the backlog, on a leader that has little CPU to spare.
The old leader's return 3 s later cost 167 to 356 ms, which was not traced.

Five stores also ran on 2 cores at 100 orders/s for 75 s, in turn with version 3. Neither build had a needless election in five runs.

| Beside | p99, ms: version 3 | Version 4 | Its needless lease moves |
|---|---|---|---|
| 12 busy loops | 388, 262 | 435, 300 | 0, 0 |
| 60 busy loops, for 3 s in every 15 | 2,002, 1,029, 1,105 | **2,734, 2,673, 2,678** | 0, **12, 9** |

Version 3 moved no lease. So version 4 did worse when a machine was suddenly oversubscribed thirtyfold. Much of that was [the executor's one thread](roofline.md), since a crowded machine shares its CPU out by threads.
In five runs of 32 s each, the median p99 was 1,863 ms, 1,265 with every thread, and 1,581 for version 3. Waiting seconds for a silent holder did not help, and one of its runs had the only needless election in 50.

An executor now takes its threads back when it looks at its load 10 ms late, where it waited for 50. That won nine pairs of ten: the median p99 fell from 2,705 to 1,862 ms, and needless lease moves from 84 to 25 in all. It costs no CPU on a calm machine.
Version 3 still moves no lease there.

## A leader that hears nobody

Its followers may still hear it. It stepped down after 375 ms, and they then waited out a timeout of their own. It now tells one of them to stand as it steps down. The longest wait in T3 fell from 653 and 921 ms to 490 and 510.
