# A model check of the restart gate

**Problem.** The gate had only a seeded simulation behind it, and had just gained [fences](one-process-a-voter.md) and
[polls without a voter](four-of-five.md). `model/gate.pml` has Spin try every interleaving of a few faults. It checks that a term has one
leader, and that no leader is or could be elected without a committed entry.

With it, `model/check` took four and a half minutes on one core of an overloaded AMD EPYC. Each run has one write, except where it says none.

| Voters | Faults | States | Result |
|---|---|---|---|
| 3 | Two old disks in turn, 2 elections | 691,725 | holds |
| 3 | A twin and an old disk in turn, a snapshot, 1 election | 73,534 | holds |
| 3 | A whole replacement, a twin and an old disk in turn, a snapshot | 406,346 | holds |
| 5 | Two old disks | 1,102,622 | holds |
| 5 | A twin, a snapshot, a voter left out | 25,213 | holds |
| 5 | An old disk, an empty one, a voter left out | 6,511,490 | holds |
| 5 | An old disk, a voter left out, a voter added; no write | 515,309 | holds |
| 5 | A restart, two voters left out by an operator | 282,481 | holds |
| 5 | An old disk, two voters left out | 17,015 | loses a commit, as documented |
| 5 | A twin and an old disk (run once; not in the script) | 2,603,270 | holds |
| 5 | An old disk, a voter left out, 1 election (the same) | 6,666,812 | holds |

The script also removes eleven safeguards in turn. Each removal breaks a promise, after 8 to 671,059 states.

## It found a loss in the released gate

Two old disks of five are inside the fault model, and this lost a commit:

1. The leader A sends an entry to B alone. B acknowledges it, and restarts on an old disk.
2. C, D and E report to B. None has the entry.
3. A sends the entry to C, and commits it with A, B and C.
4. A restarts on an old disk, and reports to B. B now has every report, and a floor without the entry.
5. B, D and E elect a leader.

A twin of A does the same as step 4. The simulation had passed 10,000 seeds without meeting it, since B must stop hearing from C after step 2.
`TestReportsFromBeforeALeadersRestartDoNotCount` plays it on the real core, and fails at 1bfdfe9. Now a report counts only if its sender had
stored every incarnation that the asker knows, so B asks C again.

## Keeping it small

With one election played out, most runs with five voters had not finished in 40 s. Now one more election is *tried* in every state, as an
assertion that stores nothing, and those runs play none. That took one of them from 7.9 million states to 33,950. Forgotten votes are
left to the runs with three voters.

The first invariant was too strong. It counted an old term's entry as committed in that term, and so reported Raft's own figure 8.

## What it leaves out

It checks the design and not the Go code, and safety and not progress. An old disk always goes back to the start. Numbers are perfect, so
outbidding is absent, as are asynchronous writes, the election after lost entries, generations and the report of a conflict. The core's
simulation has the first three, and scripted tests the rest.
