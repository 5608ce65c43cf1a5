# Bug 473: a retired key made a restart read every missed block

**Found by** an independent tester, a model, on real processes. The fix of [bug 435](bug-435-key-retired-after-the-snapshot.md) made it. **Fixed.**

**How it showed.** A key was retired, and its balance moved, as the manual says. After a later power cut of 14,400 blocks, an urgent order waited 66 s. It waited 130 s after twice as many, and 6 s if the balance had not been moved.

**Cause.** A restart read every retired key for marks. Nobody had counted that key's transfer, so the ledger's nonces never matched the chain's, and the follower could not leap the outage.

**Fix.** A restart reads only the keys that its state had not yet retired. Their nonces are known. The ledger remembers which tombstones came during the restart, so an election or another power cut forgets none.

| Option | Verdict |
|---|---|
| Read the key's nonce at the cursor | That needs state from before the outage, which most endpoints lack. Not built. |
| Follow retired keys for ever | Every use by their owners would cost reads, and keys that version 6 retired would still be out of date. Not built. |

**Test.** `TestARestartReadsOnlyTheKeysThatItsStateHadNotRetired` failed first.

**Cost.** A retired key that a lost history put back, traded with and removed again is not read, as in version 6. With every witness gone, that is like a key that was added and removed in the lost time. Both are listed under [bug 376](bug-376-chain-that-had-not-started.md).

**Why no judge saw it.** The simulation retires no key, and no test on processes had both a moved balance and a long outage.
