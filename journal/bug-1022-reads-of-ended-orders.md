# Bug 1022: many reads of ended orders at once deposed a starved leader

**Found by** a run on a machine whose host withheld half of its cores, in one of 16 audits of 112,790 stops. **Fixed.**

**How it showed.** All orders were final. For over ten seconds the leader's lock was busy nine tenths of the time, with seven entries a second, and then it resigned as stalled.

**Cause.** A read of one order rides in the log as an empty operation, and is answered under the lock once that is applied. An ended order is then fetched from the disk, which takes 40 to 100 µs on a quiet core.
Entries are bounded by their bytes, so one held every read that waited: up to 256 of the audit's, and thousands if clients sent as many. A profile of the same audit has nine tenths of the leader's applying in those fetches.

**What failed.** In 728e9f5c a read whose order is not in memory counted as a 64th of the requests that an entry takes. An independent tester, a model, then sent 3,000 such reads at once to stores 80 ms apart.
They stood in the line of submits, and counted toward its backlog. So eight of nine submits were refused and writes took 1 s, where none had been refused and they took 0.38. That needs no starved host, so it was undone.

**Fix,** in `dispatch/disk_reads.go`. A read takes its place in the log as before. Once that is applied, one whose key is not in memory joins a line of its own, of which a step answers 32. So entries, ticks and submits pass between them, and the backlog does not count them.
Answering them off the lock, as listings are, was not built: each would then cost a checkpoint, and wait for the durable ones.

**Cost.** Such a read may wait for those ahead of it, and is refused past 65,536. The starved host was not reproduced, so the test shows the bound and not the resignation.

A request that cancels or repeats thousands of ended orders also reads the disk under the lock, on every store, and is bounded only by its bytes. That was not timed.

**Test.** `TestAStepAnswersFewReadsThatNeedTheDiskAndNoSubmitWaitsForTheRest`. It replaces one that counted an entry's reads, which only the undone fix could pass, and keeps its bound of 64.
