# Bug 377: a new chain halts for a restart that is long over

**Fixed.** An independent tester, a model, found it. The fix of [bug 426](bug-426-chain-newer-than-the-snapshot.md) made it.

**How it showed.** A chain was removed, and every node restarted. Later a rolling restart added another, on which a key had been used. It halted until an operator resumed it. Nothing was lost or doubled.

**Cause.** A new chain shares any restart that another has yet to clear. A removed chain is never compared, so it never clears one.

**First fix.** A chain whose keys were all retired passed on no restart, once another chain had cleared it. One that was still configured, but dead since the restart, caused the same halt.

**Fix.** Once any chain has cleared a restart, it passes to no new one. Until then it does, since a lost history may have replaced every chain.

I had feared that a quick chain might clear it before the leader had added the new one's lanes, which would bring bug 426 back. But a leader that may have gone back reads no block until it has added the configured lanes, or 10 s have passed. A cluster with one chain has always relied on that.

**Tests.** `TestARemovedChainPassesNoOldRestartToANewOne` and `TestADeadChainPassesNoOldRestartToANewOne` failed before. `TestAChainThatReplacesEveryOtherInARestartIsHalted` holds the halt that must stay.

**Why no judge saw it.** The simulation adds no chain.

**Cost.** None.

**Rerun.** On processes, bug 426's case still halts, and trades no key twice.
