# A base is the state's rows, in parts that outlast it

**The problem.** Each base uploaded the whole state: 2.44 GB at 10 million keys, and by extrapolation 180 to 400 GB a day after a year. A day adds 0.3% of that. The aim was under a tenth.

## What to deduplicate

`BenchmarkADaysBase` writes a year of orders into two Pebbles with the store's options, which flush at different moments and compact as they like.
The orders are made up: 27,400 a day, with random keys of 40 bytes and random hashes. One in ten rests for two weeks on average. The table has the share of the state that each of the year's last days adds.
It is one run of each, at 10 million keys: 3.4 GB on disk, and 2.7 GB in 5,800 parts. That the shares hold at 730 million is **extrapolated**.

| Design | From the same store, five days | From another store |
|---|---|---|
| The files that the target lacks | 3.9 to 14.9%, in two runs | 100% |
| Rows, cut by ranges of keys | 33 to 34% | 33% |
| Rows, by the era of their order's ID | 4.3 to 6.4% | 4.6% |
| **Rows, by the era of their last change** | 1.0 to 2.9% | 1.2% |

Files fail whenever the source changes, and the backup reads whichever follower is level. Ranges fail because a day's keys and hashes fall into every range of their tables.
Both losers are in the benchmark, and were built no further.

An *era* is a stretch of the shard's past, and the rows that last changed in it. Each doubling of the past has 32. So the newest is at most a 32nd of the state, and a year has about 300 in a table.
A store holds one unfinished part for each, which by arithmetic is up to 450 MB while a year's base is read.
Eras of a fixed length would make that grow with the years. Eras that merge as they age would upload half the state on the day of a large merge.

**My wrong guess** was that an order's ID dates all its rows. A stop that fires after a month adds its hash and its slot to a month-old era, and such stops touched every part of the last ten weeks.
Now slots keep the order of their nonces, the hash of an order that rested has its hour, and an `oco` set has the newest ID of its last change.

The price is that a store reads and hashes its rows for each base, where it sent files: 35 s at this size on a busy machine, and by extrapolation 45 minutes for a year. A restore merges the eras and writes the tables anew.
On real processes, with a million keys and a whole cluster on four busy cores, a first base took 21 s and a restore 6 s. The release took 5 to 7 s and under 3 s a million, on seven cores. Each is one run.

Events are not in the benchmark. Their pages end where a store's checkpoints fell, so another source uploads all seven days of them again. By arithmetic that adds 2% after a year, and 20% after a month.

## Two copies

The two newest bases were kept so that one damaged object loses nothing. Shared parts would have ended that. So each part is stored twice, which **doubles every share above**: a day uploads 2 to 6% of the state. The target still holds no more than it did.

| Other options | Why not |
|---|---|
| The second copy only once a second base names the part | It saves the most, but a cluster's second base would be whole. |
| The backup reads its parts back, in turns | A year's state costs 400 GB of download each round, and damage would stand until then. |

The writer has no secret key, so it sees a missing or cut copy, and not an altered one. `verify` reads both.

## Who may name a part, and delete it

A base is signed, and has a digest of each part. So a part cannot be forged or swapped, and its own signature does not count: a certificate may be replaced long before the part is.
The digest is salted with the recipients. Another key therefore gives other parts, and nobody without `backup/recipients` can plant a name that the backup will later take for its own.

The writer cannot read its bases, so each has a list of its parts in the clear, whose digest is in the base's name. No part is deleted while any base's list is missing or altered.
A lock between two writers would need conditional writes, which not every bucket has. Four rules of order, in `stock.go`, do without one.

**Tests** stop the writer before each call of the target, and there kill it, fill the target, or let a rival write and prune three bases, whose deletions may come late. Without the fourth rule, two of them fail.
The one with late deletions passed without it at first, because the writer pruned its own broken base before the test looked.

Until the version is raised a store sends files as before, since the release may yet have to restore them.
