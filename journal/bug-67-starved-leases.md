# Bug 67: under starved CPUs, leases move without end

**Open.** It was found earlier, as [leases.md](leases.md) and [fault-runs.md](fault-runs.md) tell: three clusters on four cores had waits of 200 s.

**What is known.** A holder that is silent for a lease loses it to any executor that was heard lately. Executors that take turns at a core therefore pass every lease back and forth, and each move costs a reading of the open slots.
`TestOpenBug67LeasesSettleAmongStarvedExecutors` shows that much. Whether it explains the long waits has not been shown.

**Not tried.** Elections lengthen their timeouts when a deposed leader turns out to be alive, and leases could do the same. That slows a real takeover, so it needs starved runs before and after. There was no time.
