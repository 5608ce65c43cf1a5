# An archived order shrinks to its key and its end

**The problem.** A store keeps about 675 bytes of each order, which by extrapolation is 490 GB a year. The aim was 100 bytes for a key of 40, with no key ever forgotten.

**The aim is missed.** `bench --case H3` leaves **157 bytes** for a random key of 40, and 98 for the load's own keys, which are about as long but compress.
Those are single runs of 300,000 and 400,000 stored orders on a busy machine. By extrapolation a year takes 70 to 115 GB a store, besides what is still whole. A carrier leaves a row of its own too.

## What must stay

| Bytes | Of | Why |
|---|---|---|
| About 48 | The key's row in the index | Every submission looks its key up. |
| 41 | The key again, in the row under its ID | A listing of ended orders goes by ID, and filters by key. |
| 36 | The transaction's hash and block | A repeat answers with its end, and a step waits until its reads show that block. |
| 8 | A digest of the content | It tells a repeat from a conflict. Neither has an effect, so a collision harms nobody. |
| About 22 | Both times, chain, revision, flags and Pebble's own | |

The set needs nothing: a won `oco` set has its own row, and so has a watch's version.

| Smaller designs | By arithmetic | Why not |
|---|---|---|
| No key in the ID's row, and listings leave shrunk orders out | 114 | This was my design until I read the provider. A job learns that its name is used from a *listing*, so an old job would have run again, and could have traded twice. |
| The index keeps a hash of the key | 120 | Every new key would be looked up in two tables, and a tag's listing would need a second way. |
| No hash of the transaction, besides either | 82 to 88 | A confirmed order without its transaction is no end that a client can use. |

None of them was built.

## Only what the archive has

The layout for version 8 planned a watermark: an event's number up to which the archive is whole. But the archive follows the state and no events, and an ended order can change without one.
So the backup names each order with a sum of the version that it wrote, once it has written or read back that day's file. The ledger shrinks it only if that sum is still right.
That costs the log about 15 bytes an order, and makes a stale store, a restore or a second backup harmless. The age is the leader's own setting, so the backup's certificate alone deletes nothing.

## The pace

At first an entry had 128 orders, and the next followed 20 ms later. That cost each store about 40 µs an order. With a whole cluster on four cores at 1,000 orders a second, the p99 wait went from 138 to 380 ms, in one run.
A day's orders need only 23 a second. So the pause now grows with the events of live orders, down to 250 orders a second.
The same case then gave 122 ms while orders shrank, 99 while they were archived, and 255 before either. That is one run on a machine whose noise is larger than any effect, so it shows no slowing, and does not rule a small one out.

## What may still touch an old order

- **A reorg.** No order shrinks while the ledger remembers its block. A deeper fork is followed from a new base, which reopens the slots above it, and a shrunk one has no call to send again.
  So a base below a lane's `ShrunkTo` is refused, and the chain stays halted. With a retention of weeks, that is a chain that was reset.
- **A recovery,** which may find that a failed key ran in a lost history. The order then becomes an adopted one, keeps its `ended_at` so that the archive replaces its line, and shows `fee_incomplete`.
- **A watch,** until its subject has counted the run's end. The order waits.

Any other change of a shrunk order is illegal. Adopted orders, top-ups and a few others never shrink, since rules read them at any age.

## Getting the room back

**A wrong guess:** that deleting a row, in place of overwriting it, would have Pebble compact it away. With 400,000 orders shrunk, the state had gone only from 300 bytes a key to 258. Nothing else is written to that range, so nothing pushed the deletions down.
Each store now compacts the range itself, once shrinking pauses or a million have shrunk.

## Tests

`TestShrinkingSeeds` trades, lets the blocks be forgotten, and then shrinks from stale disks amid every other fault, while clients repeat, revise, cancel and follow old keys. Its judge works out each answer from the whole order.
It catches the removal of the sum's check, of the wait for forgotten blocks, and of the digest's comparison. In about 2,800 seeds no shrunk key gave a wrong answer.
Eleven failed on the judge of orders' stories, and one on a gap behind a carrier that fitted no block, with no signed order shrunk.
It is a story of its own, since one more fault in the common deck would have changed every seed that stands for a bug, and those storms are too short for a signed order to shrink.
