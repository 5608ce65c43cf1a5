# Bug 471: `backup verify` reported damage while a first base was being written

**Found by** an independent tester, a model, on real processes. **Fixed.**

**How it showed.** Just after a restore, `kestrel backup verify` exited 1 with "series 2 is newer, but its base is missing or was never finished". Seconds later it passed. The manual had that as a caveat.

**Cause.** A series' log is written before its base, and a listing cannot tell a base that is on its way from one that is lost.

**Fix.** `verify` waits while such a series still grows, and rehearses the listing that ended the wait. If the series stands still for 15 s, or has no base after an hour, the damage is reported as before. `restore` does not wait, since its stores are gone and the series cannot grow.

Passing with the older series was not built: a restore at that moment would be refused.

**Test.** `TestARehearsalWaitsForABaseOnlyWhileItsSeriesGrows` fails without the wait.

**Cost.** A base that is truly lost is reported 15 s later.

**Why no judge saw it.** The tests ran `verify` again until it passed.

**Rerun.** Of 25 runs in the 3 s after a restore, on processes, three waited and none failed.
