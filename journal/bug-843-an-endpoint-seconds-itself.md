# Bug 843: with two endpoints, one seconded its own pass

**Found by** an independent tester, a model.

**How it showed.** One of two endpoints read zeros for 6 s. Four or five of 40 suspended stops, whose precondition was false on every block, then showed `would_have_gone`. Blocked stops were woken on the same word.

**Cause.** A [sift](blocked-stops.md) that the next endpoint denied was put to the one after it. Turns go round, so with two that was the first again. A turn that failed also fell back on the first.

**Fix.** An answer says which endpoints gave it, and a second opinion counts only if it shares none with the first. A third is asked only where three take turns.
If no other endpoint answers, the pass stands, and earns the stop one check. Suspensions no longer rest on sifts at all.

| Option | Why not |
|---|---|
| Stop after the second turn where there are two endpoints | It misses the fallback, and a list that changes between the two reads. |
| Let a lone pass wake nothing | A chain with one endpoint would then wake its stops only by their checks, at 64 a second. |

**Cost.** None. With two endpoints a denied pass takes one read less.

**Test.** `TestNoEndpointSecondsItsOwnPass`.
