# The leader at 30,000 orders a second

**Problem.** `T10`'s p99 was 0.9 to 4.3 s at version 8, and 84 to 176 ms at the first release. The target is 300 ms.

**Result. The target is still missed.** With little CPU withheld, the p99 was 0.5 to 1.8 s, where version 8 had 4.0 to 6.4 s that hour, with the profiler on. The lock is held for 81 to 89% of the time in place of 94 to 98.
**A host that withholds more still makes it collapse,** plain or guarded. `T1` has not become slower.

Unless it says otherwise, each figure is of one run of 10 s, on a machine of 32 cores that ran nothing else, with 32 GiB of its memory written beforehand. Most builds had throwaway timers round the parts of the lock.
*Lock* is the share of the time that it was held. *Withheld* is the CPU time that the machine's host kept from the run.

## Was it the lock?

Yes. With the profiler on, version 8 had p99s of 6.4, 6.2 and 4.0 s, and daa4a8d3 of 5.6, 5.5 and 4.4 s. The lock was held for 94 to 98% of each run, and 6 to 23 s were withheld.
Below the limit, at 22,000 orders/s, an order took 34 µs of it. The least is reasoned: a miss of the processor's cache is 0.1 µs, and a version of an order is seven lines.

| Part | µs an order | The least | Why |
|---|---|---|---|
| The ledger | 13.4 | 4 | Four versions of an order, each read, checked and copied, and one lookup of its key |
| Waiting for the dispatcher beside it | 1.4 | 0 | |
| Replies and streams | 3.3 | 0.5 | A pointer in each of two messages |
| Reading messages | 7.0 | 0.5 | Admission reads counters. Half of it was handing orders out early. |
| Steps | 8.6 | 2 | A ticket leaves its line, and an item is filled in. A quarter was the tick. |

That profile is flat, and allocating is its largest part, at 14%. But **it is not the profile of a run that fails.** There steps took 3.1 to 3.5 s of 9.5 in place of 1.8, to hand out, take back and wake orders
that had come [too early for any block](blocks-since-an-order.md). One run at 22,000/s went from 75% to 96% of the lock by steps alone.

## What was changed

**Scouts.** While a block was late, every waiting order was handed out again after each nap, which is 20 ms at first. Now a strained leader has 64 of a chain's orders do that, and the oldest is among them.
The rest wake once one of those is signed, or an order as new as they are, or after 250 ms. New orders join them without a lane's word, while orders still come back and none has got through for a batch's time. Lanes apply the rule as before, so no check is weaker.

| Build | Times that 15,000 orders came back, in a test whose blocks are all 320 ms late |
|---|---|
| Before | 105,584 |
| Any signed order with a precondition wakes the rest (b37c5230) | 31,634 |
| Only one as new does | 25,920 |
| And new orders join the wait | 12,108 |

The first form looked good in that test, and still saturated the real leader in two runs of three: older orders are signed all the time, and each woke all the others.

Waiting behind a scout costs a batch's time. On six cores of a shared, busy machine, at 4,000 orders/s with `block_time` set to 60 ms so that every order waits, the lock went from 61 to 71% to 44 to 52%. But the 250 ms chains' p99s
were 1.1 to 1.5 s before and 1.2 to 1.5 s after, and worse in five comparisons of eight. So scouts serve only while the lock is *strained:* held for 60% of about the last 100 ms.

**No order goes early while the lock is strained.** An [early order](early-handout.md) costs a second lookup, a stand-in, a ticket and a copy of its write, all under the lock. Otherwise its ticket is issued beside the ledger, and it waits for one commit more.

**Minutes.** Encoding events, the checksum and the index of queued orders decide nothing, and took 11% of the lock by the profile. A leader now does them on another thread once a large entry is applied, and whoever reads one of them waits for that.
The bytes are the same. A throwaway build compared them with those taken at each change, in all of the simulation and the ledger's tests. The change caused [bug 1030](bug-1030-a-recovery-that-begins-under-load.md).
`BenchmarkLeader`, whose entries are small, took 19.8 µs against 20.8 with this and the trimming below, and 21.1 against 23.9 once it ran strained. Guarded, it took 25.4 against 29.9. Those are single pairs, side by side on a busy machine.

**Smaller steps.** With tickets issued there, the ledger waited 0.7 to 1.0 s of 9.5 for the dispatcher beside it. In 1094f09c a strained leader handed over 24 changes at a time in place of 128. `BenchmarkLeader` took 20.7 µs against 20.4, and 17.5 against 19.5. `T10` showed no gain, so it is undone.
**The real leader showed no gain:** it waited 0.85 to 1.07 s with it, and 0.90 in one run without. That came too late to undo it, and it has no test. Remove it unless a pair of runs shows otherwise.

**Trimming.** A tick no longer looks each lane up, a survey no longer reads each lane's first slot, and one shard needs no hash of a key. By the profile that is about 3%, and it was not timed alone.

## Every run of T10

Every audit was clean. *Back* counts the times that an order came back as too early, on each chain, of 300,000 orders.

| Build | Withheld, s | p50, ms | p99 | By chain | Lock | Back, thousands |
|---|---|---|---|---|---|---|
| b37c5230's code | 17 | 343 | 2,482 | | 90% | |
| | 2 | 430 | 3,876, profiled | | 89% | |
| | 1 | 81 | 503 | 172, 561, 444 | 81% | |
| It, with huge pages | 1 | 50 | 377 | 187, 204, 595 | 71% | |
| It, with early orders | 1 | 124 | 467 | 470, 493, 382 | 90% | |
| It, guarded | 1 | 58 | 201, profiled | 199, 201, 202 | 82% | |
| **0bde6054** | 125 | 5,049 | 12,237 | | 96% | 34, 25, 17 |
| | 38 | 1,577 | 7,640 | | 90% | 23, 35, 4 |
| | 15 | 178 | 499 | 461, 488, 506 | 89% | 10, 9, 4 |
| | 9 | 192 | 693 | 363, 818, 605 | 89% | 11, 56, 4 |
| | 1 | 206 | 1,800 | 859, 1,056, 1,948 | 84% | 23, 32, 54 |
| It, without smaller steps | 2 | 69 | 524 | 232, 237, 785 | 81% | 7, 8, 6 |
| It, with early orders and no scouts | 6 | 345 | 698 | 642, 746, 700 | 90% | 29, 51, 20 |
| It, guarded | 48 | 611 | 5,020 | | 87% | 0 |

Each run had its own seed, and they vary more than the rows do. So single rows rank no change.

## What stands in the way

**The lock,** at 27 to 30 µs an order, where a fifth to spare needs 26 on a quiet host. The ledger has 10 to 13, the wait beside it 3 to 4, replies 2 to 3, reading 3 and steps 7 to 9. No function has a twentieth.
In the three runs that collapsed, the host withheld 38 to 125 s, the load's own generator was 0.7 to 5 s late, and an order took 37 to 62 µs. That is how guarded `T10` collapses: a slow host meets a lock with nothing to spare.
Only handing out beside the ledger, or a second shard, would give that room.

**The wait for a block as new as the order,** which the first release did not have. A block that is first seen over 50 ms after its span is dated by its timestamp alone. On a chain of 250 ms blocks,
an order can then wait for over 300 ms, whatever the leader does. The simulated chains probably build these large blocks slowly enough for that, at some phases. I did not trace the sightings, but two runs fit it.
In one, clients were answered within 89 ms at p99, the lock was held for 81%, and the chains' p99s were 172, 561 and 444 ms. In another, at 71%, they were 187, 204 and 595. Dating such blocks by their arrival would weaken the check.

## What lost, or was not built

| Option | Result |
|---|---|
| Huge pages for the heap, a fourth time | At 22,000/s the lock was held for 6.5 and 6.8 s against 7.1 and 7.3, with 15,000 page faults against 240,000 to 310,000. `BenchmarkLeader` showed nothing. Not kept: the only way to ask for them is to allocate gigabytes and free them, which a small machine may refuse. |
| `GOGC=400` | 7.7 s against those 7.1 and 7.3. Fresh memory costs more than collections do. |
| Sixteen threads for a store, in place of six | 9.1 s at 22,000/s, with long steps, and 9.2 s against 9.2 at 30,000 |
| Handing out beside the ledger | Not built. The scheduler reads lanes and tags that the entry is changing. |

## T1 has not become slower

[Version 9's first runs](version-9-costs.md) suggested 3 to 5 ms more at the median, and 6% more CPU. Here both builds ran at once with one seed, on sixteen cores each, and swapped cores between pairs. The later build is b37c5230's code.

| Withheld, s | p50, version 8 | Later | p99, version 8 | Later | Cores, version 8 | Later |
|---|---|---|---|---|---|---|
| 0.5 | 12.9 | 13.0 | 30 | 26 | 4.39 | 4.50 |
| 66 | 15.9 | 15.7 | 114 | 101 | 4.85 | 4.74 |
| 125 | 37.1 | 37.3 | 108 | 117 | 5.16 | 5.15 |
| 108 | 27.3 | 27.1 | 84 | 187 | 5.39 | 5.28 |

The host moves the median by 24 ms and the cores by a fifth, and the build moves them by 0.3 ms and 2.5% at most, either way.
