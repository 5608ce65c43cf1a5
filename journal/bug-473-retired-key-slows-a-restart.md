# Bug 473: a retired key made a restart read every missed block

**Found by** an independent tester, a model, on real processes. The fix of [bug 435](bug-435-key-retired-after-the-snapshot.md) made it. **Fixed.**

**How it showed.** A key was retired, and its balance moved, as the manual says. After a later power cut of 14,400 blocks, an urgent order waited 66 s. It waited 130 s after twice as many, and 6 s if the balance had not been moved.

**Cause.** A restart read every retired key for marks. Nobody had counted that key's transfer, so the ledger's nonces never matched the chain's, and the follower could not leap the outage.

**Fix.** The follower reads each retired key's nonce once a minute, and the ledger keeps it. A restart expects that nonce. No reading counts during a restart or a recovery, so a lost history's calls still show.

| Option | Verdict |
|---|---|
| Read only the keys that the restarted state had not yet retired | Built, in fb7a6714. It makes no calls. But a key that a lost history put back, traded with and removed again would go unread, and its orders could trade twice. |
| Read the key's nonce at the cursor | That needs state from before the outage, which most endpoints lack. Not built. |
| Follow retired keys for ever | Every use by their owners would cost reads, and prevent a leap after any outage. Not built. |

**Test.** `TestARestartExpectsTheNonceThatARetiredKeysOwnerHadReached` fails without the fix. In the tester's case the order is signed after 5.5 s, on 730 calls, once the script leaves 65 s between the transfer and the power cut, and not 5 s.

**Cost.** Two calls a minute for each retired key on each chain. If its owner uses it in the minute before a power cut, every missed block is still read. If that is during the outage, the blocks up to that use are.

**Why no judge saw it.** The simulation retires no key, and no test on processes had both a moved balance and a long outage.
