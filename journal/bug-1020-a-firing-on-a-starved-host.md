# Bug 1020: a large firing deposed a leader whose host was short of CPU

**Found by** an independent tester, a model, as a lead, and again on separate machines. **Fixed** from version 9.

**How it showed.** Leaders resigned as stalled, with no fault, while 200,000 to 400,000 stops were queued and more were firing.

**Cause.** The queue had nothing to do with it. A leader resigns when one call of its state machine takes 625 ms, and two things used up that margin.

- An operation fired 6,000 stops, which was 70 to 150 ms of CPU. With a third of a core and a collection under way, entries took 300 to 500 ms, and some over a second.
- One call applied all the entries that had committed, and was timed as a whole. Each also waits for the store's lock, behind a new leader's review of its queue.

**Fix.** An operation [fires 2,000](firing.md), each for half the CPU. A leader is given its entries one at a time, and each is timed by itself. One that hangs is noticed as soon as before.

**What failed.** I first had the core make a task of each entry. `TestAStarvedShardKeepsItsLeader` then applied too few, since its machine is as slow for one as for many. So the task stays whole, and the node splits it.

**On real processes.** `BenchmarkFiring` ran with 500,000 stops, and with five stores and all other nodes on two cores of a busy host.

| Build | Elections in each run | Longest hold of the leader's lock |
|---|---|---|
| Before | 1 | Not measured |
| Only the quicker firing, with 6,000 in each of two entries | 2 | 1,152 ms |
| Now, plain and guarded | 0 and 0 | 361 and 425 ms |

**Cost.** A leader whose every entry is slow, but under 625 ms, now stays. A host can still starve one past that, and the shard then [lengthens its timeouts](elections.md#backing-off).
One of [nine later runs](firing.md) still had an election. Its cause is not known.

**Tests.** `TestALeaderIsStalledByOneSlowEntryAndNotByTheirSum`, and `TestAnOperationFiresTheFirstArmedStopsOfTheIndex` for the bound. The machine in the replica's tests refuses several entries while it leads.
