# A simulated chain that is not the limit

## Problem

The chains run on the same machine as the cluster that they measure. At 10,000 orders/s on each of three, every 100 µs that an
order costs them is three cores. An order is three `eth_call`s and a send, and recovering the sender alone takes about 45 µs. The
budget was 200 µs an order, and 150 ms for a burst of 4,000.

## Design

One design was built. The alternatives named here were rejected by reasoning, not by measurement.

- **State is one flat map plus undo records.** Each commit publishes what it is about to overwrite, then overwrites it. A reader
  takes the flat value first and then walks the commits made since its block, so it never waits for a block and a read at the head
  is one lookup. A reorg is one more commit, and an orphan's state stays readable. Stacked per-block maps would make the commonest
  read the slowest, and a persistent tree would give the collector pointers to follow for every word.
- **go-ethereum decides what it can:** `core.ApplyMessage`, `txpool.ValidateTransaction` and `eip1559.CalcBaseFee`. The pool is ours,
  because it must hold, drop, keep losing attempts, act as a sequencer, and say when each transaction became includable.
- **Busy methods skip reflection:** fastjson in, appended bytes out.
- **Two append-only logs.** A block carries its state changes, so a restart runs no EVM. Writes are not synced by default: a kill
  cannot lose them, and a sync would compete for the disk with the store under test.

## Measurements

`go test ./internal/simchain -run '^$' -bench 'Steady/10000|Burst' -benchtime 6x`, one run each, on a shared 32-core AMD EPYC with a
load average near 3. The second and third rows are one-line changes that were not committed.

| Variant | CPU per order at 10,000/s | p99 of a batch | Burst of 4,000 |
|---|---|---|---|
| As built | 169 µs | 2.3 ms | 27 ms |
| A new EVM for each call | 222 µs | 11.0 ms | 92 ms |
| A batch's senders recovered in turn | 176 µs | 2.4 ms | 39 ms |
| `CGO_ENABLED=0` | 297 µs | 5.4 ms | 49 ms |

Batches of 10 are too small to split, so the third row's first two figures show only the noise.

In a profile at 10,000/s, an order spent 48 µs recovering its sender, 40 µs in four EVM runs, 23 µs in system calls (the client's
too) and 6 µs parsing JSON. The first two are the real work, so tuning stopped there. Blocks are built on one core at 19 µs a
transaction, which puts a chain's ceiling near 50,000 orders/s; 20,000 is the most that was run. The benchmark keeps its requests
on the heap, so the collector runs less often than it would in a process of its own.

## Wrong guesses

The comparison with a go-ethereum node found two mistakes.

- The pool refused a delegated sender's second transaction with geth's error text. A node with default settings returns the hash
  instead. The error was a kindness that an executor could have come to rely on, so the simulator now drops it silently.
- Legacy transactions carried null `maxFeePerGas` fields that geth leaves out.
