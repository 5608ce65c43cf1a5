# Bug 377: a new chain halts for a restart that is long over

**Open, but narrowed.** An independent tester, a model, found it. The fix of [bug 426](bug-426-chain-newer-than-the-snapshot.md) made it.

**How it showed.** A chain was removed, and every node restarted. Later a rolling restart added another, on which a key had been used. It halted until an operator resumed it. Nothing was lost or doubled.

**Cause.** A new chain shares any restart that another has yet to clear. A removed chain is never compared, so it never clears one.

**Fix.** A chain whose keys are all retired passes on no restart, once another chain has cleared it. Until then it does, since a lost history may have replaced every chain.

**Tests.** `TestARemovedChainPassesNoOldRestartToANewOne` failed before. `TestAChainThatReplacesEveryOtherInARestartIsHalted` holds the halt that must stay.

**Why no judge saw it.** The simulation adds no chain.

**What is left.** A chain that is still configured, but has been dead since the restart, causes the same halt. `TestOpenBug377ADeadChainPassesNoOldRestartToANewOne` is expected to fail.

**Left to try.** Ending the restart for new chains as soon as any chain clears it. I did not, because a quick chain might clear it before the leader has added the new one's lanes. That would bring bug 426 back.
