# What an order costs under the leader's lock

**Problem.** One shard peaked at 34,000 orders/s, where the release made 40,000 to 50,000 and the target is 75,000. [The leader's one thread](leader-lock.md#version-4-at-one-shards-highest-rate) took 20 to 35 µs an order, and 75,000/s needs 13.

**Result.** An order takes about 15 µs there. In turn with the release, a shard peaked at 53,000 and 61,000 orders/s against 52,000 and 47,000, so the regression is gone. **75,000 is still missed,** and so is T10.

## A benchmark first

`BenchmarkLeader` plays an executor, a signer and three chains with 160 keys around a real ledger, dispatcher and disk, at 50,000 orders a second of simulated time. It times only what a leader does under its lock.
These virtual machines have no instruction counters. One binary took 17.9 µs an order on one of them, and 10.1 five minutes later. So each build ran at the same time as 7a70371, on a machine with other work.

| Build | Adds | µs an order | 7a70371 beside it | Allocations, with the benchmark's own |
|---|---|---|---|---|
| 351be39 | The cache's layout and bound, and fetching in the ledger | 13.1 | 19.1 | 51 against 61 |
| abe4f72 | Fetching in the scheduler, keys in its trees, and the checksum's bytes written early | 12.1, 11.8 | 20.7, 19.8 | 51 |
| 439f221 | The dispatcher beside the ledger | 13.0 | 17.0 | 51 |

The last row is worse here and better on a cluster. The benchmark pins its thread, so on a busy machine it waits for another to be scheduled. A store runs that goroutine itself if nobody has begun it.

## What was changed

**A cliff.** Included orders left memory once all that could leave took 256 MiB. That counted the ended orders which wait for the next checkpoint, and they cannot leave yet. From about 35,000 orders/s by estimate, included orders
were therefore evicted just before they became final, and each was read back with an iterator of its own. That was 1.7 of the benchmark's 17 µs. Now only orders that stay by choice count, and a lane's run is read from the disk at once.

**Cache misses** were most of the rest. An order is about ten objects, and thousands of others pass between two of its steps.

- A run of 64 orders is now read a level at a time before it is used (`store/prefetch`), so its misses overlap. An earlier trial, which read only the orders, had shown nothing.
- Evicting reads no order. Entries lie in their pages, and keys are found by hash in tables without pointers.
- The scheduler's trees hold their keys, and tags go by their hashes. A change's bytes for the checksum are written as it is made. The sum is the same.
- A checkpoint sorts by seven bytes that it keeps beside each key, and fetches what it encodes.

**Garbage.** In the seconds in which the collector marked, a saturated leader signed about 37,000 orders, and in the others 59,000. Frames, log entries and a checkpoint's growing lists were a third of all that it allocated. The first two now reuse buffers, and the lists are sized once.

**Work beside the ledger.** The dispatcher's work on an entry's changes reads nothing of the ledger, so it runs on a second thread while the ledger applies the later operations. The calls are the same and in the same order, so the cores stay
deterministic. The simulation absorbs every other entry in steps. With 62,000 orders/s offered for 19 s, under the same leader, one run each:

| | Signed a second | Lock held | µs an order |
|---|---|---|---|
| In turn | 54,000 | 97% | 17.9 |
| Beside | 59,000 | 92% | 15.6 |

`BenchmarkVoter` applied an order in 7.6 µs against 9.4 before all this, and in 8.3 against 12.5 under slow finality. Its checkpoints took 9.3 µs an order against 10.4. A follower had still become nearly as slow as the leader, so it now decodes large entries and rebuilds their hashes ahead. That was not timed by itself.

## What lost, or was not built

| Option | Result |
|---|---|
| Huge pages for the heap, a third time | 10.3 µs against 10.1, with 1.9 GB of them in use |
| 512 KiB of requests in an entry | No more throughput in one run, since the lock was the limit. Commits took up to twice as long. |
| `GOGC=200` | Fewer collections, but in one run the rate was halved for the 4 s before one ended. A busy store would also near 4 GiB. |
| Encoding an order as it ends | Not built. By estimate it saves the collector 40%, and adds 1 µs under the lock. |
| A way round the scheduler while a chain has room | Not built. It would be a second path to keep right, and most of what it saves now runs beside the ledger. |
| Sharing a batch's inversions in the signer | Not built. They are a quarter of a signature without cgo, and it would mean our own ECDSA. |

## On separate machines

They were [the same eleven](separate-machines.md#t11), with 160 keys, and with memory that had been touched beforehand. Every audit was clean. Each run had a new cluster, and the nodes were built without cgo.

**The simulator was the first limit.** At 17,000 orders/s the chain with 1 s blocks made one in 3 s, which looked like a follower falling behind. So T11 had six chains, two to a machine, built with cgo.
The earlier figure of 34,000 had neither, so only the rows of this table compare. The builds took turns under the same leader, in 5 s steps from 35,421 orders/s. Waits are p50 / p99 in ms.

| Build | Seed | Peak | At 35,421 | At 46,437 | At 53,171 | At 60,881 |
|---|---|---|---|---|---|---|
| 61c641e | 7116 | 51,569 | 41 / 91 | 146 / 417 | 170 / 961 | 1,358 / 7,443 |
| 439f221, before a rebase | 7117 | 53,003 | 40 / 91 | 70 / 235 | 115 / 2,179 | 627 / 10,336 |
| 61c641e | 7118 | 46,660 | 41 / 367 | 99 / 297 | 190 / 3,019 | 2,298 / 9,197 |
| fe1228e, before a rebase | 7119 | 60,568 | 37 / 172 | 48 / 155 | 93 / 1,384 | 249 / 1,952 |

No step above the first had a p99 under 100 ms. In both runs of the new build, one machine's two chains made their blocks seconds late in the last steps. Seed 7117 also had ten lease moves.

Earlier builds were led by whichever machine won. On three chains and untouched memory, 351be39 peaked at 44,816 and 25b7d3a at 40,306. On six, aa02cc9 peaked at 47,618, the release at 45,834 and 439f221 at 52,003, with the slowest machine leading.
One more run of the release, and two of T2, were ended before their audits.

These had abe4f72, with a counter of the lock's time, and one run each:

| Case | Result |
|---|---|
| T10 for 40 s, three chains | p50 37 ms and p99 110, at a pace of 1.00. The lock was held half the time, and once for 24 ms. |
| Its CPU an order | 400 µs, or 2,500 orders/s a core: 180 in three stores, 137 in executors and 78 in signers |
| The same, with every node and chain frozen for 1 s | p99 was under 100 ms again 3 s after the freeze ended. The worst 250 ms had a p99 of 3.2 s, and 686 requests were refused. |
| 10 s each at 40,000, 80,000 and 4,000/s, with no audit | Under overload it signed 48,000 to 68,000 a second. The backlog was signed within a second of the flood's end. |

After the freeze, the first second signed 16,000 orders and the next 62,000. It also took in 66,000 submissions, hedges included. Why that second was slow was not traced.

In executors, the largest needless cost was [parsing heads](rpc-codec.md#a-heads-list-of-hashes). What is left is flat: a quarter is the API, a quarter RPC, and no function is large. A signer's time is nearly all its signatures.

T2 took 620, 1,056 and 901 ms against the release's 618, 618 and 1,549, in turn on one machine at a load average of 15 to 25. That shows nothing either way.

## What limits a shard now

The lock, at about 15 µs an order on those machines. The ledger is over half of that, and no function takes a tenth. Handing out, reading requests and streaming still wait for the ledger, since they read its lanes and keys.
Letting them run beside it needs a copy of that state which lags by an entry, and every rule of the scheduler would have to allow for the lag. That was not built. More shards do the same today.

Above about 55,000 orders/s these machines' simulated chains and loaders are late too, so a faster leader could not have been shown on them.
