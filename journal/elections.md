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
