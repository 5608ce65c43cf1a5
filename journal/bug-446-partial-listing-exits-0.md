# Bug 446: `kestrel orders` exited 0 with a partial list

**Found by** an independent tester, a model. I repeated it on real processes.

**How it showed.** During a recovery, the command listed two of three accepted stops, warned on stderr, and exited 0. So a script took the list for the whole. `kestrel cancel` also called an unsigned order "signed".

**Cause.** [Bug 303's fix](bug-303-clients-in-a-recovery.md) gave the clients an error for this, and the command dropped it. The table of cancellations took every 202 for a signature.

**Fix.** The command prints the list, and exits 2. The table says "may still execute".

**Test.** `TestAListingThatMayLackOrdersIsNoSuccess` failed first. The first case now exits 2.

**Why no judge saw it.** No test read that command's status during a recovery.

**Cost.** A script that lists during a recovery must expect status 2.
