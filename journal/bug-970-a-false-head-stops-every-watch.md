# Bug 970: one endpoint's false head stopped every watch

A developer, a model, found it in the simulation, while looking for the mistake of [bug 850](bug-850-a-false-head-strands-woken-stops.md) elsewhere.

**What happened.** While one endpoint of three numbered its head far too high, no subject was resolved, so no run was revised or signed.

**Why.** An answer is asked for at the newest of the recent heads that a quorum has. The false one was always the newest, so no true block joined them.

**The mend.** The watcher and the preview take the head that a second endpoint backs, when the newest is further ahead than timestamps allow. That head comes with no parent, so it can cost one more call for each block while the fault lasts.

**Tests.** `TestOneEndpointsFalseHeadHoldsUpNoRun`.
