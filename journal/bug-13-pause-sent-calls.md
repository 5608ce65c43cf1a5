# Bug 13: a paused chain sent calls again

**Found by** an independent tester, a model.

**How it showed.** Forty calls were pooled, the chain was paused, and nodes dropped their pools. All 40 were sent again and traded during the pause. A reorg that forgot them did the same.

**Cause.** A pause held only the calls past the highest nonce that a node had ever taken.

**Fix.** A pause or a halt holds every call that no node is known to hold now. On a chain with replacement, a later no-op still goes out past the held calls, since a private pool may hold the call that it must displace.

**Tests.** `TestAPauseHoldsCallsThatNodesHaveLost` failed first. `TestField17AnotherWalletTakesTheNonce` had relied on the bug: its order ran on a halted lane. It now requires that nothing is sent until the resume.

**On real processes.** None of 40 was sent, after an emptied pool, after a reorg, or in the control.

**Cost.** Nonces behind a held call wait for the resume.
