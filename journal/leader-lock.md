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
| Look new keys up on disk while the followers write the entry | Kept. A lookup from before the last checkpoint is dropped, since a key may have left memory meanwhile. |
| Trust the signer's hash instead of rebuilding it (2.2 µs an order on each voter) | Not built. That check is what makes "one slot, one call" the ledger's own rule. |
| Two log entries in flight, to overlap replication and apply (`25b7f9f`) | Lost: p99 111, 117 and 184 ms against 95 and 121 (and one collapse), for about 4% more CPU. The wait was CPU, not the pipeline. |
| Answer reads with Raft's ReadIndex | Built in the log, then dropped (`2aa3af2`). A read now rides the next log entry as an empty operation, which is free under load and keeps every answer inside the pure core. |

The three that were kept (`028d842`) halved the dispatcher's time under the lock, from 4.0 to 2.0 s in a 15 s
profile. With [write-behind.md](write-behind.md)'s changes, 20 s runs on a quiet machine went from p99 591, 606
and 1,219 ms at 14.6 to 14.9 cores, to 95 to 150 ms at 12.1 to 12.7 cores, apart from two that collapsed ([overload.md](overload.md)).

## What limits 30,000 orders/s now

CPU on the one machine. Kestrel takes 12 cores, the chains 6 and the load 2.5 to 3. Within the leader, a block of chain 9003 brings 10,000 receipts in one
entry, which takes 15 to 45 ms to apply; each second's orders wait behind it. Splitting an observation across
entries is one thing to try.

The other is compaction. Over the full two minutes the stores use 9.8 cores, against 6.6 to 7 in 20 s runs, and with 100 million keys
they use 10 at only 3,000 orders/s. Every checkpoint's keys span the whole key index, so we expect that each is merged into far more
old data than it adds. That has not been profiled. Holding new keys in memory for many checkpoints, or giving the index a database of
its own with a deeper level 0, would test it.

## Messages between nodes

They are msgp-encoded frames on mutual TLS, one-way, with a writer that joins whatever has queued. gRPC was not
measured. The protocol needs pushes in both directions and one order across all kinds of message (a grant before
its stream, orders before a write is reported done), which is a single bidirectional stream, and then gRPC would
add only its framing.
