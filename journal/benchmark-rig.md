# What the benchmark counts, and how it fills a store

All numbers here are from a shared 32-core machine.

## A wait that never ends

A lost order must not improve a percentile by leaving it. JSON has no infinity, and `null <= 25` is true in JavaScript, so
such a wait is printed as `1e308` and counted in `never_ready`.

## Whether confirmations keep pace

Chain 9003 needs about 11 s to make an order final. In a 10 s run at 3,000/s, 15,605 orders had confirmed when the load
ended and all 29,850 eleven seconds later. Counting either way says more about the run's length than about Kestrel.
So the rate is confirmed orders over the load's length, plus however much longer the last tenth took to end than the first
tenth. That run then reads 2,984/s. A cluster that was throttled on purpose, and offered 471/s, reads 394/s.

## Needless lease moves

The first runs showed up to 9 on an untroubled small cluster. The first executor to connect takes every lane, and the
leader spreads them 300 ms later, after the lanes already report healthy. The load now starts once the epochs have stood
still for 750 ms, and the same runs show none.

## A hundred million stored keys

Through the API, at the 20,000 orders/s that a small cluster took resting orders, they would need 80 minutes before each
run. They are written as sorted tables instead, with the ledger's own encoding, and ingested by every voter through hard
links. Three million took 12 s on 6 cores, and 888 MiB.

The first version was wrong in a way that no latency figure showed. A wiped store "caught up" in 117 ms, with 2% of the data:
the Raft log still began at index 1, so the node replayed it, and the stored orders had never been in it. Filling a store now
also drops its log's past, which forces a snapshot, and the case checks the size of the disk that comes back. The same
run then took 10.5 s.
