# Bug 377: a new chain halts for a restart that is long over

**Fixed in version 8.** An independent tester, a model, found it. The fix of [bug 426](bug-426-chain-newer-than-the-snapshot.md) made it.

**How it showed.** A chain was removed, and every node restarted. Later a rolling restart added another, on which a key had been used. It halted until an operator resumed it. Nothing was lost or doubled.

**Cause.** A new chain shares any restart that another has yet to clear. A removed chain is never compared, so it never clears one.

**Fix.** A chain whose keys are all retired passes on no restart, once another chain has cleared it. Until then it does, since a lost history may have replaced every chain.

**Tests.** `TestARemovedChainPassesNoOldRestartToANewOne` failed before. `TestAChainThatReplacesEveryOtherInARestartIsHalted` holds the halt that must stay.

**Why no judge saw it.** The simulation adds no chain.

**What is left.** A chain that is still configured, but has been dead since the restart, causes the same halt. `TestOpenBug377ADeadChainPassesNoOldRestartToANewOne` is expected to fail.

**Tried and undone.** Once any chain had cleared a restart, it passed to no new one. That ended the false halt, but let keys trade twice: [bug 491](bug-491-chain-put-back-late.md).
The ledger sees the same in both cases: a chain that has yet to clear a restart, and a new one with a used key. So one rule halts both or neither, and a false halt is the smaller harm.

**Left to try.** Looking for the cluster's mark in the key's last transaction, as for [bug 376](bug-376-chain-that-had-not-started.md).

## Fixed in version 8

Nothing halts for a used key any more. Its lane [waits for an operator](used-keys.md), whether or not a restart is unproved. Beside a dead chain, a new one still pays for a fence.
The expected failure became a case of `TestAUsedKeyWaitsForAnOperatorWhateverCameBefore`.
