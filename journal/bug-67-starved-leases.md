# Bug 67: under starved CPUs, leases moved without end

**Found** earlier, as [leases.md](leases.md) and [fault-runs.md](fault-runs.md) tell: three clusters on four cores had waits of 200 s.

**Cause.** A holder that was silent for a lease lost it to any executor that had been heard lately. Executors that take turns at a core passed every lease back and forth, and each move cost them more of the CPU that they lacked.

**Fix.** An executor that has come back from three silences of one to eight leases, each within 30 s of the last, counts as starved (`dispatch/silence.go`). It may then be silent for half as long again as its longest.
It is the last choice for a lease, and gives up its own as soon as an executor with no such silence can take them. One long pause, or a closed connection, is dealt with as quickly as before.

**Tests.** `TestLeasesSettleAmongStarvedExecutors` fails without the fix. `TestAStarvedExecutorLosesItsLeasesToASoundOneForGood` guards the other side.

**On real processes,** with three executors and one run of each:

| Fault | Moves before, after | Median wait for a signature | Longest |
|---|---|---|---|
| All share one core with a busy loop, at the lowest priority; 100 orders/s | 389, 16 | 18.2 s, 0.23 s | 37.7 s, 8.7 s |
| Each runs for 400 ms in turn, and is stopped otherwise; 100 orders/s | 1,223, 64 | 0.34 s, 0.70 s | 1.0 s, 1.7 s |
| The same with 300 ms and 1,200 orders/s | 1,156, 54 | 0.41 s, 0.63 s | 1.1 s, 1.8 s |

**Cost.** The last two rows show it: where whoever runs has a whole core, moving was quicker than waiting. If every executor is starved and one then hangs, its lanes wait for up to twelve leases. A new leader learns all this afresh.
