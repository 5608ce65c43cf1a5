# Bug 503: sound calls were blamed after a fee spike

**Found by** an independent tester, a model, on real processes. It was new in version 7. **Fixed.**

**How it showed.** Sixteen sound calls were signed, and blocks then cost more than `fee_ceiling` for 33 s. The chain takes a transaction within three blocks. Six calls that the first two affordable blocks left out got no-ops as `unincludable`, and their orders failed, since they had `rearm: 0`.

**Cause.** There were two. A call's time as the first ran on while it was priced out, so at 35 s it seemed to have had its turn, and made way for those behind it. And two blocks were enough to charge its order, on a chain that may take three.

**Fix.** The turn stands still while the call is priced out. An order is charged only once blocks that it could pay for have left its call out for a whole turn: 5 s of them, and at least two.
Either alone is too little. A spike that ends at 38 s leaves no time for a turn before the line is cleared, so the no-op must come, and only its reason can change. With only the second, a spike of 33 s still costs the try.

| Not chosen | Why |
|---|---|
| Begin the turn afresh after each block that is priced out | A base fee that hovers at the ceiling, as in [bug 436](bug-436-an-estimate-restarts-the-count.md), would never let a shunned call end its turn. |
| Charge by the time as the first | A new holder knows the blocks that left a call out, and not how long it was priced out. |

**Cost.** A shunned call that comes to the front too late for a whole turn is no longer charged for that try. It is for the next one.

**Tests.** `TestTimeThatWasPricedOutIsNoPartOfATurn` ends the spike at every quarter second from 20 to 45 s, and failed before from about 34 s on.
