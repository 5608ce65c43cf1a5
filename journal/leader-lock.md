# One lock on the leader, and as little as possible under it

## Problem

The ledger and the dispatcher are single-threaded cores under one mutex. At 30,000 orders/s, p50 ready wait
swung between 23 and 226 ms from run to run. The profile put about 21 µs an order on the leader's serial path
(decode, apply, dispatch, encoding every outgoing message), so it was busy two thirds of the time, and each
hiccup took twice its length to drain.

## Options

| Option | Result |
|---|---|
| Encode outgoing messages in each connection's writer | Kept. Messages hold only immutable orders, so nothing is copied. |
| Encode and propose on a goroutine of its own, and apply the leader's own command without decoding it | Kept |
| Look new keys up on disk while the followers write the entry | Kept until [a filter in memory](key-index.md) made it needless |
| Trust the signer's hash instead of rebuilding it (2.2 µs an order on each voter) | Not built. That check is what makes "one slot, one call" the ledger's own rule. |
| Two log entries in flight, to overlap replication and apply (`25b7f9f`) | Lost: p99 111, 117 and 184 ms against 95 and 121 (and one collapse), for about 4% more CPU. The wait was CPU, not the pipeline. It [won later](early-handout.md), between machines. |
| Answer reads with Raft's ReadIndex | Built in the log, then dropped (`2aa3af2`). A read now rides the next log entry as an empty operation, which is free under load and keeps every answer inside the pure core. |

The three that were kept (`028d842`) halved the dispatcher's time under the lock, from 4.0 to 2.0 s in a 15 s
profile. With [write-behind.md](write-behind.md)'s changes, 20 s runs on a quiet machine went from p99 591, 606
and 1,219 ms at 14.6 to 14.9 cores, to 95 to 150 ms at 12.1 to 12.7 cores, apart from two that collapsed ([overload.md](overload.md)).

## The tail at 30,000 orders/s

With [compaction mended](key-index.md), p99 was still 117 to 138 ms. We logged every slow apply, sync, read and send beside each order's
wait. Nearly every spike began with the once-a-second block of chain 9003: 10,000 receipts in one entry, which took 20 to 45 ms to apply.
The orders that queued behind it made the next entries and batches large, so a stall of 25 ms became a wait of 100. The leader spent 13 µs
an order under its lock, most of it in cache misses.

Runs of 40 s on 24 cores, one each, on a machine whose other load varied:

| Option | p50 / p99 | |
|---|---|---|
| Before | 30.5 / 117 ms | |
| Rebuild hashes while the followers write the entry; keep each order's size; filter tags too (`4daaf21`) | 21.6 / 78 ms | Kept. The ledger still compares the hash itself, unless it has been shown to cover that very spec. |
| That, with two entries in flight again | 20.0 / 81 ms | No gain |
| Split a block over several entries | | Put off, and [built later](block-parts.md) |

At b7cb5eb that block was still the tail. In one run of 80 s with a p99 of 89 ms, most of the spikes over 100 ms began with an entry of about
10,000 changes that took 29 to 59 ms. The rest came in the last 12 s, when small entries were slow too. Three full runs on a busy host had 83, 110 and 146 ms, so T10
was met only when the host was quiet.

Two chores also rode on the worst entry. Eviction did twice as much as the entry had changed, and settlement ended up to 2,048 orders, which
takes 14 to 25 ms once they wait on disk, as they do under real finality. Both now do a small fixed amount, plus a multiple of the orders
that the entry created, so they still keep up (`5ac2ab6`).

Taking a checkpoint visited every changed order under the lock. That took 4 to 30 ms on the separate machines at about 17,000 orders/s a shard, and once 83.
The list is now kept up to date as orders change, and taking it took 1 to 2 ms (`6d42c25`).

## Small machines

On separate machines with one core for each store, waits spiked at every checkpoint. With one thread, Go polls the network only every 10 ms
while a long goroutine runs. Three stores, each pinned to its own cores, 30 s, one run each:

| Cores | Orders/s | As many threads | More threads |
|---|---|---|---|
| 1 | 8,000 | p99 340 ms, and an election | 43 ms, with 4 |
| 2 | 15,000 | 47 ms | 45 ms, with 6 |

So a store on fewer than four cores runs four threads, and the kernel shares them out. A container's CPU quota is left to Go, since extra
threads would only use it up sooner.

## What a light load costs

At 3,000 orders/s an order costs four times what it does at 30,000, nearly all in system calls and waking threads. One thread for each of the
24 executors saved 0.55 of 3.8 cores at the same p99, but then a follower's parsing of a large block would hold up that executor's lanes.
Wider pacing ([batching.md](batching.md)) spends the slack that T1 needs on a slower machine. Neither was taken.

## Messages between nodes

They are msgp-encoded frames on mutual TLS, one-way, with a writer that joins whatever has queued. gRPC was not
measured. The protocol needs pushes in both directions and one order across all kinds of message (a grant before
its stream, orders before a write is reported done), which is a single bidirectional stream, and then gRPC would
add only its framing.

## Version 4 at one shard's highest rate

Version 4 had put more under the lock. On [separate machines](separate-machines.md#version-4) at 36,000 orders/s, applying took all 6 s of a profile where the release's took 4.9. The line then grew until
orders were refused, and p99 was 6.1 s against 0.6. Each change below was profiled once, on machines whose speed varied by a third, so only the function's own time is given.

| Change | Before | After |
|---|---|---|
| Each lane keeps 24 bytes for each unmined slot, so that a block does not visit every order | 1.12 s | 0.17 s |
| A tag with one ready order has no tree, a ticket keeps its size, and a paced chain is not surveyed | 0.52 s to issue tickets, at 36,000/s | 0.31 s, at 27,000/s |

That leaves the lock held 12% longer than at the release: 5.5 s against 4.9 at 27,000/s. The ledger costs the same, and the scheduler is the difference.

| What lost | Result |
|---|---|
| Huge pages for the whole machine | Applying took 4.0 s against 5.7, in one run |
| Huge pages for the store's heap, as [once before](write-behind.md) | 5.5 and 5.7 s against 5.7, so the first was probably noise |
| Reading a block's or a settlement's orders in a tight loop first, so that cache misses overlap | A follower applied in 2.5 and 2.3 s against 2.2 |

That left the thread at 20 to 35 µs an order on those machines, where 75,000/s needs 13. [The cost of an order](order-cost.md) goes on from there.

## Version 8

[A later page](leader-at-30000.md) has the runs at full size, and what followed from them.

**Result. T10 and T1 are still missed, and neither was run at its size:** no quiet machine was free. The lock gained 2 to 3%, where T10 needs a fifth or more. Executors gained about 3% in T1.

`BenchmarkLeader` ran two builds at once on four cores of a busy machine, one pair for each row. It took 21.4 µs an order alone. Of that the ledger has 57%, requests 19%, handing out 16% and replies 8%.

| Build | µs an order under the lock | The build before, beside it | |
|---|---|---|---|
| The first two cuts below, and every cache line of an order and a ticket fetched (3aca1305) | 29.9 | 30.7 | The fetching was removed. |
| Those cuts, and three more lines fetched | 25.0 | 25.5 | The same. It was three words, and is not committed. |

The cuts were not timed without either, so each has only its own part of those profiles.

| Cut | Before | After |
|---|---|---|
| A lane is found in a map, where a search missed the cache at each step. A plain receipt no longer allocates a refund. | 2.6% and 2.5% of the lock | 0.9% and 1.1% |
| A checkpoint built each order's current try on the heap, to look for a hash that almost none has | 26.2 and 19.5 µs to save an order | 22.6 and 17.6. Every store makes 660 bytes less garbage an order. |
| An endpoint's task starts with 32 KiB of stack. A query's wrappers had outgrown 16, so its stack was copied again 35 frames deep. | 4.6% of executors' profiles in T1 | 1.3% |

T1 ran once with each build, at 1,500 orders/s on a small cluster and four cores. Its waits there followed the machine's other load, and show nothing.

**Wrong guess: the fetching had fallen behind.** An order has grown to seven cache lines and a ticket to fourteen, of which five and six are read ahead. Reading them all took 0.9 s off the changes, and added 0.8 s to the fetching.
So the misses probably overlap as far as they can, and only fewer bytes would help.

### What stands in the way

| Part of the lock | Share | What would cut it, by estimate |
|---|---|---|
| Allocating: four versions of an order of 448 bytes, a fifth for its alias, a ticket of 840 and an attempt of 304 | 15%, and fetching them 8% | A small record for what changes. The stored order is the struct's fields in their order, so that needs a second type and a conversion. |
| Looking a new key up twice, to hand it out early and to save it | 7% | Half of it, by remembering that no checkpoint has been saved between the two. A mistake there runs a key twice, so it was not built just before a release. |
| Encoding four events | 5% | 3%, by encoding them in the checkpoint. That costs more CPU in all, since they are cold by then. |
| Surveys and reviews of 480 lanes | 7%, and a fifth on a real leader at 6,000 orders/s | Running totals. They are paced by the clock, so they matter least at the highest rate. |

All four together might give a fifth. In T1 a leader's profile is a fifth system calls and under a tenth the ledger, and no function of an executor is large. [The roofline](roofline.md#what-limits-each-row) still describes it.
