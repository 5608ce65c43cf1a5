# Bug 1002: in a backlog, a stop waits a second longer for a hanging endpoint of two

**Fixed.** No release had it. An independent tester, a model, found it on real processes.

**How it showed.** A chain had two endpoints and `min_endpoints = 1`. Orders queued, and the nearer endpoint began to hang. The next urgent stop was signed after 1.9 to 2.0 s, where it had taken 1.0.

**Cause.** Since 9f2673e3, [a read of triggers in a backlog](r7-on-quick-blocks.md) is heavy: it is not hedged, and gets a missing canary from a third endpoint. With no third, it waited out its timeout.

**Fix.** It is heavy only where three endpoints can be reached, as a carrier's check is. With the first form of that fix, which counted those that are configured, the tester's script took 0.94 s.

**Test.** `TestABacklogAddsNoWaitForAHangingEndpointWhereThereIsNoThird` fails without it.
