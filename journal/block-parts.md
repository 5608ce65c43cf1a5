# A large block is applied in parts

## Problem

At 30,000 orders/s, chain 9003 makes a block of 10,000 of our receipts each second. As one log entry it held the leader's lock for 20 to 60 ms, and
the orders behind it made the next entries large. [Nearly every spike](leader-lock.md#the-tail-at-30000-orderss) in T10 began there, and T10 was met only on a quiet host.

## Options

| Option | Result |
|---|---|
| Apply receipts faster | They cost 2 to 6 µs each, in cache misses. Halving that would only move the rate at which it hurts. |
| Move the mined nonces at once, and update the orders later | Not built. The receipts would have to be stored, and every read of an order would have to look there. |
| Cut by position in the block. The cursor moves with the first part, and a new follower rewinds it. | Not built. Every reader of the cursor must know of parts, and a failover sends orders back from `included` with no reorg. |
| **Cut by signer. The cursor moves with the last part** (`fa1c76d`) | Kept |

I had put this off, because a half-applied block looked like a new state for everyone. Two choices made it small:

- **A signer's receipts are never divided.** A lane that has a move in the block is done with it. So a new follower starts from the first part, cuts the block
  as it likes, and the ledger skips what it has. No event is repeated.
- **The cursor waits.** Finality, triggers, the comparison of nonces, lanes and the API all go by the cursor, so they see nothing until the block is whole.

The ledger counts the parts that came in a row, and takes the last only after all the others. Without that, a part that stopped at an outside transaction
would be skipped, and its orders would fail as `nonce_taken`. The follower sorts and cuts, off the leader's lock. One key's receipts stayed in one part, however many, until [parts were bounded](believing-a-chain.md#bounds).

An entry takes about one part, and more in proportion to its other operations. Waiting for each part to commit would have let the follower fall behind
whenever commits are slow.

`--case T10 --seconds 25`, taking turns on 24 cores of a fast machine:

| | p99, ms | p99.9, ms | Orders/s per core |
|---|---|---|---|
| Whole blocks (`db134ba`) | 34, 50, 29 | 59, 103, 50 | 4,172, 4,027, 4,379 |
| Parts (`fa1c76d`) | 60, 20, 20 | 139, 31, 30 | 3,592, 4,220, 4,144 |

The 60 was the first run of the six, when this machine's memory is slow to touch. [baseline.md](baseline.md) has full runs.

## What limits T10 now

On a machine half as fast, whose host withheld 75 to 204 s of CPU in each run, parts showed **no clear gain**: p99 was 783, 72 and 105 ms against 119, 193 and 87. In the worst run the generator itself was 175 ms late.

I logged slow applies again, in a run of 40 s beside other work that had a p99 of 229 ms. The largest now had about 3,000 changes. Most bursts of slow orders lasted 200 to 500 ms, and ended
as one of the leader's garbage collections did. Those come every 2 to 4 s. So I tried collecting less often and on fewer threads, in runs of 30 s on a quiet machine:

| | p99, ms |
|---|---|
| As it is | 57, 43 |
| `GOGC=200` | 77, 52 |
| Six threads for each store | 62, 53 |

Neither helped. My guess is that what is left is the collector's work itself: several hundred thousand orders in memory, each a handful of pointers. Keeping included orders as encoded bytes would remove most of it, and is the next design to try.

## What review found

My tests and 20,000 seeds passed. A reader who had not written it found two bugs, both fixed in `871ee98`.

- **Following could fall behind for good.** Each block, even an empty one, took an entry of its own when nothing else flowed. A follower that is behind
  compares no nonces, so under a new leader nothing else does flow. Three chains of 100 ms blocks with 120 ms commits confirmed no order in ten minutes.
  An entry now takes 24 KiB of blocks, however many that is.
- **An older store took the first part for the block,** since decoders skip fields that they do not know. It would have failed orders that had run.
  Adding a field at the end is safe only if ignoring it is. The ledger's format and the protocol's version both went to 2.

That reader also counted what the seeds reached. None of 300 undid an unfinished block by a reorg. With a fault made for it, they do so 37 times (`64746aa`).
