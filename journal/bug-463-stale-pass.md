# Bug 463: a pass that led to no order made a later rerun trade twice

**Found by** an independent tester, a model. A mend of [bug 365](bug-365-a-simulation-is-not-remembered.md) caused it.

**How it showed.** A limit's simulation passed, and the script was killed while that send waited for its turn. The rerun saw the limit fail, and traded at market. A third run traded the limit too.

**Cause.** The pass was noted before the wait, and overruled any failure for ever.

**Fix.** With [the rule for reruns](rerun-rule.md), notes are saved after that wait, and a pass overrules nothing. If a script dies between its notes and its order, the third run is refused.
My first rule did not save a failure that came in the place of a noted pass. A script that sends another call than it simulates could then still trade twice.

**Tests.** Two that start with "a pass that led to no order". The one for another call failed first. The tester's script has one fill, and its random load had no double in 136 jobs.

**Why no judge saw it.** No story had three runs with a different outcome in each.

**Cost.** A job that died in that short span may finish only while the simulation fails.
