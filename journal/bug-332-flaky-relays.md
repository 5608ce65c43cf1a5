# Bug 332: a relay's stray errors passed for an outage

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** Miners shunned one call, and relays refused half of all sends at random. Of 21 gaps, three took 76 s or more. Each no-op was outbid by its own call.

**Cause.** Since [bug 233](bug-233-acknowledged-after-refusal.md), an acknowledgement after a refusal counts for nothing. So four stray errors looked like 25 s of outage, and the clock started again.

**Fix.** A relay in an outage acknowledges every repeat. One that refuses some repeats too errs by chance, so its lane's no-op goes to the nodes at once. A plain acknowledgement of any call in the lane shows the same.
My first version still held that no-op for 5 s. The lane changed its holder meanwhile, which forgot the evidence, and four gaps of 21 took 50 to 54 s. Now all 21 take 26 to 31 s.

**Cost.** An outage amid stray errors can cost a lane's first call its try.

**Test.** `TestARelaysStrayErrorsAreNoOutage` failed first. The simulation's late lines were only counted, and now fail.
