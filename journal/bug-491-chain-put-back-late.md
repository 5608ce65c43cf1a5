# Bug 491: a chain that was put back late after a rollback traded its keys twice

**Found by** an independent tester, a model, on real processes. A fix of [bug 377](bug-377-false-halt-of-a-new-chain.md) made it. **Fixed.**

**How it showed.** One chain was paused in a snapshot. Another was added, and traded. Every disk went back, and the configuration too. The newer chain was put back 12 s later, and 10 of 10 keys traded twice.

**Cause.** That fix took a chain for new if it came after any other had cleared the restart. That is untrue if the configuration went back.

**Fix.** It is undone. A restart passes to a new chain for as long as a configured one has yet to clear it.

**Test.** `TestAChainThatIsPutBackWhileAnotherIsUncomparedIsHalted` failed first.

**Cost.** Bug 377 is open again.

**What is left.** Once every chain has cleared the restart, the double is older, and part of [bug 376](bug-376-chain-that-had-not-started.md).

**Why no judge saw it.** The simulation adds no chain, and no test rolled the configuration back.
