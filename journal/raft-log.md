# The Raft log: flat segment files, and few wake-ups

Every order waits for two commits, and five voters each sync every entry. The store proposes 500 to 1,000 entries a
second, of 1 KB to 1 MB. All figures are from a 32-core virtual machine that other work was sharing, so compare p50 and
CPU, and distrust the far tail.

## Pebble or flat files

I built both behind one interface (the Pebble log is in commit 16a26b6). Pebble had 64 MiB memtables, no compression and
a lax level 0. `BenchmarkWrite` syncs one entry at a time at a fixed rate, and keeps 256 MiB of entries. The runs lasted
50 to 60 s. CPU includes the benchmark's own sleep between writes.

| Entries | Log | p50 µs | p99 µs | p99.9 µs | CPU µs | KiB written |
|---|---|---|---|---|---|---|
| 1 KiB, 1,000/s | flat | 204 | 759 | 3,097 | 231 | 8.1 |
| | Pebble | 279 | 835 | 4,171 | 272 | 6.1 |
| 30 KiB, 1,000/s | flat | 148 | 707 | 6,264 | 217 | 37 |
| | Pebble | 259 | 1,133 | 5,688 | 380 | 78 |
| 1 MiB, 30/s | flat | 1,304 | 2,346 | 7,956 | 1,348 | 1,224 |
| | Pebble | 1,707 | 6,724 | 9,545 | 8,412 | 2,381 |

Flat files win on p50, p99 and CPU at each size. Pebble writes a large entry a second time when it flushes, only to delete
it seconds later. With 1 KiB entries the flat log writes more: a record fills a 4 KiB block, and that run never got far
enough to recycle a segment, so it also paid for filling new ones with zeros. The price of flat files is about 650 lines
of our own, which a test cuts off from power at random calls of the file system.

I expected `O_DIRECT` with `O_DSYNC` to halve the CPU of a write, since it saves a call and the page cache. In a
throwaway loop it took 211 to 244 µs, against 232 to 262 µs for a write and `fdatasync`. That does not pay for aligned
buffers and a Linux-only path.

## Where the CPU goes

A profile of five voters at 1,000 entries/s put 75% of the time in the kernel. The log's write and sync were 27%, the Go
runtime's monitor thread 22% and futexes 17%. The cost is per wake-up and not per byte, so:

- One mutex guards the core, and whoever has news steps it. There is no Raft goroutine to hop through.
- Raft announces each commit with an empty append, which is acknowledged too. We drop those. Followers learn of a commit
  from the next entry or heartbeat, and apply once a tick (10 ms).
- Raft sees the log in memory as stable, and only votes and acknowledgements wait for the disk. So a leader applies what a
  majority has synced even when its own sync is late. In return, the state machine may restart ahead of the log, and
  the core skips what it has already applied.

## How many followers get an entry at once

A commit on five voters needs two followers. The others can take a batch once a tick. Commit 992ad64 has the number as a
setting. Three alternating runs of 8 s, with 1 KiB entries at 1,000/s:

| Prompt followers | CPU µs an entry, all five nodes | p50 ms | p99 ms |
|---|---|---|---|
| 4 | 2,295, 2,284, 2,055 | 0.82, 0.76, 0.79 | 2.8, 1.2, 3.3 |
| 3 | 1,931, 2,139, 1,854 | 0.73, 0.83, 0.72 | 1.2, 1.3, 1.6 |
| 2 | 1,670, 1,664, 1,576 | 0.65, 0.74, 0.68 | 1.2, 3.5, 1.6 |

I chose three. Two is cheaper still, but then any one slow disk or paused follower holds commits until the next tick, and
one shared disk cannot show how often separate disks would do that. The cost of three: when a leader dies, the batched
follower may be first in line with too short a log, and the next stands 20 ms later.

## Replay at a start

Stores took 6 to 9 s to start in the long fault runs, and I suspected the log, since a start checks all of it. It was not
that. A store's own 315 MB of log, from 600,000 orders, replayed in 0.18 to 0.33 s from the page cache and 0.44 to 0.49 s
from the disk. Loading the ledger took 30 to 40 ms with 1.1 million ended orders. But with a compaction due, Pebble's `Open`
took 3.2 to 5.2 s: it flushes its own empty log, the flush starts the compaction, and `Open` waits for it. With that
file removed first, it took 5 to 8 ms.

The log's worst case is 65,000 records of one block, where four fifths of the time went to decoding JSON summaries. In three
alternating runs of `BenchmarkOpen` on shared cores, the standard decoder took 1.12, 0.80 and 0.93 s, and
`go-json-experiment` 0.48, 0.68 and 0.39 s. The format is unchanged.
