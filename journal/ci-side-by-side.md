# CI side by side

**The aim of 15 minutes is not met.** That layout never passed whole, so most of it was taken back, as the last section says.

**The problem.** CI took 28 minutes on 32 cores, and mostly waited. Its steps ran one after another, and `./test` ran twice, with five or six clusters that each use about a quarter of a core.

**The rule that had to stay.** [Simulations starve tests that run in real time](ci-on-a-busy-host.md). So steps that take every core run together first, and those that mostly wait run together after them. No test was dropped, shortened or given more time.

| Change | Before | After |
|---|---|---|
| The TypeScript tests' files side by side | 607 s, on eight cores | 118 s |
| `./test` with 20 clusters at once | 445 s with six | 194 s, on eight cores |
| The linters, the simulation and the pure packages' race tests together | One after another | 227 s |
| The race detector's other packages in three groups, beside each other | Three packages at a time | 315 s, but 523 s for `./test` |
| The plain tests beside the last instrumented clusters | After them | About 200 s of overlap |

These are single runs, on a machine that had other work.

**What failed.**

- With all the race tests in one group of eight, the demo's test failed. `cmd/kestrel`, `devnet` and `bench` start clusters too, and took 700, 1,330 and 630 s of processor time under the detector. They now run two at a time.
- With 16 chaos scenarios and 20 clusters at once, the plain step's first minute had 300 to 520 threads waiting for a core. `stuck-noop` failed: a fifth of its requests had no answer, and its no-op came 11 s late. It passed three of three runs alone, as did the release's. So there are 12 and 16, and the three packages above run earlier.
- The instrumented and the plain nodes were built to one path. Side by side, a test could have linked to the wrong ones, so each has its own.
- The next run had a soak beside it, and two tests failed under the detector. The demo panicked on a status that listed no chain during an election, which was its own bug.
  The test of mixed builds drops every send, and then needs two orders signed. Its lanes took a few of the load's backlog first, and a stuck lane rightly takes no more. Those two orders are now urgent, and all that is asked of them is the same.
- In the run after that, a new TypeScript test hung. It halted inclusion and made three sends in turn, and on a busy machine its lane was stuck before the third. It now looks for their orders, and not their signatures. Those tests also left the race detector's busiest minutes.

## What was taken back

26b7c25d ran in 15.5 minutes on an otherwise nearly idle machine, and three tests failed.

| Test | What happened |
|---|---|
| `TestANodesOwnLimitFailsNoOrder/cap_on_fees`, under the detector | Its endpoints were too slow for `max_check_age`, and an order lost a try. |
| `stuck-noop` | A third of its requests had no answer, and its no-op came after 34 s. |
| `mixed-guarded` | A restart took 33 s. The audit found two carriers that got no-ops though they were not stuck. **That may be a fault of [halving](halving.md), and not of the load.** Its record was not kept. |

No test's limit was changed. The real-time tests are back near their old numbers: six instrumented clusters, eight plain ones, eight scenarios and two TypeScript files at once, and the plain step overlaps nothing. The steps that take every core still run together, which passed each time that the code was sound.
This layout has not been timed whole. By its parts it should take about 25 minutes.

## A second that every exit slept

CI then took 27 minutes, of which 860 s were the instrumented clusters of `./test`, and 858 s the steps that take turns beside them.

An instrumented process sleeps for a second before it exits: `kestrel --version` took 1.2 s, and 0.2 s with `atexit_sleep_ms=0`. A cluster's test waits for one such exit to found its stores, four to stop its roles in turn, and one for each command.
Without the sleep, 58 tests took a median of 4.8 s less each, in one run of each on a busy machine. The detector loses only races that would begin after a process has called exit.
The plain tests of `cmd/kestrel`, `devnet` and `bench` now follow those clusters, and not the TypeScript tests. No more clusters run at once than before.

All of CI then passed once, at b7144cfc, in **24 minutes** with a warm cache of builds: 68 s to install and tidy, 236 s busy, 752 s waiting and 378 s for the plain tests. The run before it, on 16 cores beside four soaks, failed [one test](racy-tests.md).

**Left to try.** The processors were 70 to 85% busy, with up to 30% in the kernel, and dozens of threads waited for the disk. Find whether it is the shared disk's syncs that starve the clusters, and give each group of tests cores of its own.
