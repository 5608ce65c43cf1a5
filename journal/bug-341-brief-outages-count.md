# Bug 341: an outage uses up a line's time, and costs sound calls their tries

**Open.** An independent tester of [the wall clock](wall-clock.md), a model, found it on real processes. The manual was first reworded to allow it. The promise is back.

**How it shows.** With 12 s blocks, five sound calls stand behind a stuck one. After 30 s the stores lose their majority for 19 s. All six calls then get no-ops, though the count should have started afresh.
In the simulation, 15 s do the same. So do 27 s and 40 s, if the loss begins after 33 s. With quick blocks, 10 s of unanswered sends cost the sound calls behind three stuck ones their tries.

**Cause.** `Line.tick` and `Line.Resume` take an outage off the clock only once it has lasted 20 s. A lost majority never restarts the count: at best the line goes on from the age that the stores had saved.

**Left to try.** Have the stores tell a new holder when their majority came back, and count from then. Take a brief outage of sends off the clock if no lane got any answer during it. That must not bring back [bug 169](bug-169-most-sends-fail.md).

**Tests.** `TestOpenBug341TheCountStartsAfreshOnceAMajorityIsBack` and `TestOpenBug341ABriefOutageWhileALineIsClearedCostsNoSoundCall` are expected to fail.
No judge saw it, since they use outages only to excuse a late no-op, and never to object to an early one. `TestOpenBug341TheAuditStartsACallsTimeAfreshAfterAnOutage` shows that of the audit.
