# The collapse and the spikes at ten times the load

**Problem.** [T10](tenfold.md) left three questions. Why does the first run on a new machine collapse? What are the spikes that remain when the leader's lock is not full? And does `status` show an overload?

**Result. T10's 100 ms is still missed:** p99 was 123 to 259 ms. The collapse went away once the machine's memory had been touched. Most spikes begin with the stores' garbage collections, and probably last because the lock is four fifths busy.
The cuts below are too small to show in T10. `status` said "healthy" under overload, and now warns.

## The collapse

On a new virtual machine of 32 cores, 32 processes wrote to 96 GiB at once. That took **40.4 µs a page the first time, and 6.0 the second**, since the host backs a page only when it is first used.
T10's processes grow by some 15 GB in ten seconds, and the leader allocates 5 KB an order under its lock, where it has 33 µs in all.

The first run after that had a p99 of 259 ms and refused nothing. The four earlier first runs, on untouched machines, had 13 to 22 s. This is one machine, and those were other hosts and slightly older builds.
Kestrel is no better on untouched memory than it was. The benchmark does not touch memory itself, which would hide what a new machine does.

## The spikes

These are all the runs on that machine, in order. Each lasted 10 s, not T10's 120, and logged every collection, checkpoint and hold of the lock over 25 ms. Every audit was clean.

| Build | p50 / p99, ms | Lock held | Longest hold, ms | CPU that the host withheld, s |
|---|---|---|---|---|
| Before the cuts | 85 / 259 | 0.85 | 35 | 10.8 |
| With them | 37 / 123 | 0.74 | 26 | 0.5 |
| Before | 50 / 178 | 0.81 | 35 | 5.1 |
| With them, and no collector in the stores | 51 / 142 | 0.85 | 25 | 1.5 |
| Before | 53 / 215 | 0.82 | 34 | 3.8 |
| With them, and none in stores or chains | 80 / 323 | 0.91 | 34 | 11.2 |

**The p99 follows the last column more closely than the build,** so the 123 ms is no measured gain.
An execution trace of a leader adds the detail. It covers 30 s at 6,000 orders/s, on 8 cores of a busy machine, in which the lock was held for 9.3 s.

| Suspect | Finding |
|---|---|
| A large block, finality or a growing map | No. No hold passed 35 ms, so a spike is a queue and not one pause. |
| Assisting the collector under the lock | 19 ms of the 9.3 s |
| The key filter's lock, and Raft's | 7 and 5 ms of it |
| Checkpoints | Writing one takes up to 2.6 s, beside the lock. Waits rose and fell within that time, so it may add to a spike but does not explain one. |
| Collections | Most spikes that reached all three chains came with a collection. In the best run, the slowest orders came at 5.6 and 8.1 s, and the leader collected at 5.60 and 8.03. In the trace the lock was held for 0.61 of the time while the collector marked, and 0.30 otherwise. |
| Sharing one machine | Stores apply the same log, so they collect together. Four of five began within 140 ms, at a spike of 307 ms. |

Some spikes, of up to 367 ms, reached only one chain. They were not traced.

**Wrong guess: without collections the target would be met.** The lock was then busier, probably because every allocation takes a new page. So a larger heap is no cure.

## What each change gained

| Change | By itself |
|---|---|
| A new order visits no empty index of outside calls | 58 to 52 allocations an order in `BenchmarkLeader`, which is a third of those under the lock. It was 2% of the lock's profile. Side by side, the time was 5% better and then 4% worse. |
| No sampling of the heap, except in the build that serves its profile | 1.3% of the lock's profile. It was not timed. |

| What lost, or was not built | Why not |
|---|---|
| Compiling with `BenchmarkLeader`'s own profile (`-pgo`) | 4% better and then 4% worse, with 68 allocations for 58. There is no code to commit. |
| One buffer for looking keys up | 1.2% of the profile, in the place where a wrong answer runs a key twice |
| Working out a token's room once for each request | 1.1% of the profile |
| Running totals in place of the survey of lanes | 3.4% of the profile. Sums of gas would round differently, so it is not plainly the same. |

## Overload

`--case overload --only thrice --rate 9000 --seconds 24 --batch 50 --bare --cpus store=1` ran three times, on three stores and 8 cores of a busy machine.
It kept 1.26, 1.07 and 1.00 of its first rate. The other goals were missed: refusals took 383 to 440 ms at p99, and waits took over 8 s, 6.75 s and 3.5 s to recover. Two of the runs had an election.

In the second, 45% of the orders were never accepted, and `status` said "healthy" throughout. Every symptom was of orders in a queue, and a refused order joins none.
Now `shard_overloaded` warns once refusals have gone on for 2 s, until there has been none for 5 s. It says whether the stores or a chain's `max_queued` refuse. The third run showed it, and saw it end.

The rule for refusing is unchanged. A shortfall of a tenth for 20 s would make the last order wait 2 s in one line. Retries keep no place, so some orders lose many times, and the p99 is 10 s.
A line that long would take 60,000 orders, and only [puts off the refusals](overload.md#7-a-flood-inside-the-log).

## Redesigns, by estimate

| Design | Estimate |
|---|---|
| The dispatcher wholly beside the ledger | Applying is 10.6 of `BenchmarkLeader`'s 17.2 µs, so the lock's 0.8 would be about 0.5. Two shards had that, and still 226 ms on one machine. |
| A small record for what changes in an order, and a ticket's rare fields behind a pointer | Five copies of an order are 2.0 KB of the 5 allocated under the lock, and its ticket 0.7. Halving both saves a quarter of that garbage. |
| A retry says when it was first sent, and the leader refuses the youngest | The 10 s above would be 2 to 3. It changes the API, and trusts clients with their place. |
