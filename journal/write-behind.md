# The ledger lives in memory, and is written behind

## Problem

An order changes four times (queued, sent, included, ended), on five voters. At 30,000 orders/s that
is 600,000 record writes a second across a shard. The store comparison ([store.md](store.md)) had
already shown that touching Pebble while applying caps a shard at 20,000 orders/s.

## Design

The Raft log is the only write-ahead log. Orders are immutable values, replaced on each change, so a
checkpoint is a list of pointers that another goroutine can encode. One is written every five
seconds, and an order that changed several times in between is written once. Records are keyed by
arrival number; only small index entries have scattered keys.

Two things fell out of this:

- **Range reads force a checkpoint and read the disk.** Listing by prefix, the journal and old events
  need no second index in memory and no merge. They pay for the checkpoint, off the leader's lock.
- **A block is remembered as nonce ranges,** one for each lane, since a lane's slots are consumed in
  order. That is enough to undo or finalize it, so a million included orders can wait on disk.

Every ledger test runs a second time with a checkpoint and a restart after each command.

## What was tried

CPU seconds of five stores in 15 s at 30,000 orders/s, from profiles on a shared machine, one run each:

| Version | All | Checkpoint, flush and compaction |
|---|---|---|
| One Pebble batch a checkpoint, then a flush (`00c5dd9`) | 99 | 37 |
| Sorted table files, ingested, one for each table; MinLZ; orders paged by ID (`8345519`) | 81 | 15, and under 4 in compactions |

Pebble sorts a batch that is larger than its memtable, with a cache miss at every comparison, and then
reads it all again to flush. Writing the files directly skips both, and files of append-only tables
overlap little that is older. Small checkpoints still go through the memtable, or a client that polls a
listing would fill level 0 with files.

These runs were too short to show compaction's real cost: see [key-index.md](key-index.md).

**Wrong guess: the remaining stalls were checkpoints.** Logging slow applies beside the collector's
trace showed one of 276 ms, inside a collection, which cost an election. Recent events sat in one slice
of some 600,000 structs, and we take its regrowth to be what made the apply goroutine assist for so long.
They are now encoded at once into 16 KiB pages, which hold no pointers.

**Huge pages lost.** Page faults looked like much of the profile, so `c89ced0` asked for huge pages under
the heap. Three alternating 20 s runs on a quiet machine: Kestrel used 11.8 to 12.4 cores against 12.5 to
12.7, p99 was 84, 164 and 200 ms against 147 and 150 (one run without them collapsed: see
[overload.md](overload.md)), and a store took up to 700 MiB more. Five percent did not pay for leaning on
how the runtime lays out its heap.
