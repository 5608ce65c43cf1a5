# Bug 1022: many reads of ended orders at once deposed a starved leader

**Found by** a run on a machine whose host withheld half of its cores, in one of 16 audits of 112,790 stops. **Fixed.**

**How it showed.** All orders were final. For over ten seconds the leader's lock was busy nine tenths of the time, with seven entries a second, and then it resigned as stalled.

**Cause.** A read of one order rides in the log as an empty operation, and is answered under the lock once that is applied. An ended order is then fetched from the disk, which takes 40 to 100 µs on a quiet core.
Entries are bounded by their bytes, so one held every read that waited: up to 256 of the audit's, and thousands if clients sent as many. A profile of the same audit has nine tenths of the leader's applying in those fetches.

**Fix.** A read whose order is not in memory counts as a 64th of the requests that an entry takes.

**Cost.** At most 256 such reads are under way, so about 4,000 a second where a commit takes 60 ms. They also count toward the backlog at which a leader is `busy`: about 11,000 reach it.

**Not done.** The fetch is still under the lock. A request that cancels or repeats thousands of ended orders reads the disk there too, on every store, and is bounded only by its bytes. That was not timed.

**Test.** `TestAnEntryHasFewReadsThatNeedTheDisk`. The run on the starved machine was not repeated.
