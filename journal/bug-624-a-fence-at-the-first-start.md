# Bug 624: an election during the first start sent a fence

**Fixed,** and never released. The [fix of bug 376](bug-376-chain-that-had-not-started.md#lost-calls-that-nothing-shows) made it.

**How it showed.** One starved benchmark run of 24 had 2,048 transactions that nothing called for, which is a fence on each of 16 lanes. Its logs were lost, so the cause below is shown only in the simulation.

**Cause.** The first leader's first entry adds the lanes. If it is deposed before any store has applied that, the next leader finds lanes in its log, and no store that has seen a live leader. That is just what a restart of every store looks like.
I had seen this race when I made the fix, and wrongly judged it too rare to matter.

**Fix.** A process that passed its gate while no log had an entry has run through the shard's whole history. It takes no election for a restart, and says so to any leader that does.
Having started with an empty disk would not do: such a store can be filled from one that was rolled back.

**Test.** `TestAnElectionDuringTheFirstStartSendsNoFence` pauses the first leader at 24 moments. Four of them failed first.
