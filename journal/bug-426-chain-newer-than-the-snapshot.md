# Bug 426: keys traded twice on a chain that was newer than the snapshot

**Found by** an independent tester, a model.

**How it showed.** A chain was added after a snapshot, and ten orders confirmed on it. Every disk went back. The status was `healthy`, and all ten traded again when they were repeated.

**Cause.** A new chain is followed from its head, and its lanes start at their present nonces. It was not marked as restarted either.

**Fix,** from version 7. A chain that is added while a restart is unproved shares that restart, so it is fenced. If one of its lanes starts above nonce zero, it halts for an operator. A recovery then calls that lane unwatched.

**Test.** `TestAChainThatIsNewerThanARestartsStateIsFencedOrHalted` was written with the fix. On processes, 10 of 10 keys traded twice before, and none now.

**Why no judge saw it.** The simulation adds no chain.

**Cost.** A chain that is truly added by restarting everything pays for a fence, and has to be resumed if a key was used there before.

**What is left** is [bug 376](bug-376-chain-that-had-not-started.md). The fix caused [bug 377](bug-377-false-halt-of-a-new-chain.md).
