# Bug 456: one endpoint's "insufficient funds" restarted the 60 s

**Fixed.** An independent tester, a model, found it on real processes. Version 6 has it too.

**How it showed.** One endpoint of three answered every send with "insufficient funds", though each key held 100 coins. A stuck call blocked its lane for 69 to 114 s, with no warning.

**Cause.** Resends go round the endpoints. The lane took the last node's complaint for a lack of funds, which starts the count afresh.

**Fix.** The complaint counts only while the lane's open slots reserve more than the balance on which two endpoints agree. The tester's script now shows a gap of 25 s.
I read the clock's other causes for the same mistake. A node's silence still moves it, but only if no node has taken anything of the lane for 20 s, or through [the rule for outages](wall-clock.md).

**Cost.** A true lack of funds restarts the count only once the agreed balance shows it. There are no new calls.

**Test.** `TestOneNodesWordOnFundsRestartsNoCount` failed before. No judge saw it, since no endpoint of the simulation or the soak refuses sends in those words without cause.
