# The key index: where files end, and a filter in memory

## Problem

Keys are never forgotten, so their index only grows, and each new key lands at a random place in it. With 100 million keys stored,
five stores used 10 cores at 3,000 orders/s, where empty ones use under 3. At 30,000/s they used 6.6 cores in a 20 s run and 9.8
over two minutes. A profile with 30 million keys put 70% of the stores' time in compactions.

## What it was

I expected the ordinary write amplification of random keys, and had begun to design a second database and an archive of ended orders.
A log of each compaction's inputs showed something simpler:

```
L0: 2 files, 743 KB  +  L5: 3 files, 99,966 KB  ->  L5, 3.9 s      every 10 s, with only 5 million keys
```

- Pebble compacts level 0 at *half* of `L0CompactionThreshold`, so every second checkpoint started one.
- We let the base level hold 512 MiB. All of the index that was there was rewritten each time.
- Small tables shared a file with the large one after them. A file from the lanes to the newest orders overlaps **every** order,
  so the records, which are written in order, were rewritten too.
- The benchmark added its own trouble. Its preloaded tables overlapped such a file and stayed above the last level, and a voter that
  had stopped one entry early was sent all 8 GB as a snapshot during the run.

## Options

`BenchmarkVoter` in `internal/store` feeds one follower 3 million orders. These are its whole process's CPU seconds, which include
making the orders, and the bytes compacted for each order. Each is one run, on a machine that other work shared. The last column has
a million orders awaiting finality.

| | Checkpoints as at 3,000/s | As at 30,000/s | Slow finality |
|---|---|---|---|
| Before (`fb9c7e2`) | 173 s, 1,976 B | 141 s, 1,229 B | 239 s, 2,642 B |
| Files end where large tables begin; base level 32 MiB; six checkpoints in level 0 (`ef6b1a0`) | 138 s, 233 B | 108 s, 334 B | 193 s, 1,154 B |
| **And a filter over all keys** (`ef22dc8`) | 120 s, 282 B | 103 s, 334 B | 174 s, 1,102 B |
| And slots in pages (`6a1eb8d`) | 95 s, 220 B | 97 s, 327 B | 169 s, 1,150 B |

**The deeper level 0 moved the cost to lookups.** Ruling out one new key took 10 µs, because Pebble opens a table in every level and
sublevel. One Bloom filter in memory answers for all of them. It takes one to two bytes a key. It is never saved, so it cannot go stale
on disk: a store fills it after it starts, a million keys every 250 ms, and asks Pebble until it is whole. It also made the leader's
look-ahead of keys needless, and that was deleted.

**Slots in pages lost, although they were faster.** A page ends where a checkpoint does, and each voter takes its own. The simulation
compares voters' disks byte for byte, and that check is worth more than 6% of a voter's work at 30,000/s. The larger gain in the first
column came mostly from compaction time, which varied from 6 to 14 µs an order between runs with much the same bytes.

**Not built.** An archive that writes each ended order once would mostly help slow finality, where compaction costs 27 µs an order.
At 3,000/s that is a twelfth of a core. Pebble's own separation of values does the same, but is marked experimental in this version.

## Small files

If every table had its own files, a quiet store would add a tiny file of events every five seconds, which nothing would ever merge.
So every checkpoint also writes one empty key just after that table, which makes the files overlap. Events that come to 2 MiB get a file of
their own.

At first I renamed two tables instead, and made the stored fixture again to match. Review showed that a directory from before then opened
without a word, had no lanes, and traded one order twice. The names and the fixture are as they were.

## A slow start

Stores took 6 to 9 s to start, and we suspected the log's replay. That took 0.15 to 0.5 s. Pebble makes an empty write-ahead log even
when told to keep none, flushes it on opening, and then waits for any compaction that is due: 3.2 to 4.4 s with 1.1 million orders.
With the empty file removed first, it opens in 5 to 8 ms.
