# Bug 474: one halted lane made every long outage end with a reading of all missed blocks

**Found by** an independent tester, a model, on real processes. Version 6 has it too. **Fixed** from version 7.

**How it showed.** A thief used a key, and the operator left its lane halted, as the manual says. After a later power cut of 14,400 blocks, an urgent order on a sound lane was signed after 82 s. Without the theft that took 9 s.

**Cause.** The follower leaps an outage only while nothing of the chain is in doubt, and any lane's halt counted as a doubt. A stolen key's halt stays for ever, even once the key is deleted.

**Fix.** Only an open doubt counts. A proved halt rests on agreed receipts or a final block, so its lane's nonce is as sure as any. A leap still needs every watched nonce to be unmoved, so a second theft is not leapt.

**Test.** `TestAHaltedLaneKeepsNoOutageFromBeingLeapt` failed first. It also holds the second theft.

**Cost.** None.

**Why no judge saw it.** No test had both a halt and an outage long enough for a leap.

**Rerun.** The tester's case signs after 5.4 s.
