# Bug 1022: many reads of ended orders at once deposed a starved leader

**Found by** a run on a machine whose host withheld half of its cores, in one of 16 audits of 112,790 stops. **Open.**

**How it showed.** All orders were final. For over ten seconds the leader's lock was busy nine tenths of the time, with seven entries a second, and then it resigned as stalled.

**Cause.** A read of one order rides in the log as an empty operation, and is answered under the lock once that is applied. An ended order is then fetched from the disk, which takes 40 to 100 µs on a quiet core.
Entries are bounded by their bytes, so one held every read that waited: up to 256 of the audit's, and thousands if clients sent as many. A profile of the same audit has nine tenths of the leader's applying in those fetches.

**What failed.** In 728e9f5c a read whose order is not in memory counted as a 64th of the requests that an entry takes. An independent tester, a model, then sent 3,000 such reads at once to stores 80 ms apart.
They stood in the line of submits, and counted toward its backlog. So eight of nine submits were refused and writes took 1 s, where none had been refused and they took 0.38. That needs no starved host, so it was undone.

**What to try.** Give such reads a line of their own, outside the backlog, or answer them from the disk off the lock as listings are.
A request that cancels or repeats thousands of ended orders also reads the disk under the lock, on every store, and is bounded only by its bytes. That was not timed.

**Test.** `TestOpenBug1022AnEntryHasFewReadsThatNeedTheDisk`.
