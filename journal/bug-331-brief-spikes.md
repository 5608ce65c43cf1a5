# Bug 331: brief fee spikes restarted a stuck nonce's clock

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** Miners shunned one call. Every 19.5 s the base fee lay between the two ceilings for 1.5 s. After 100 s no no-op had been signed.

**Cause.** One block over `fee_ceiling` forgave all the time lost, although a no-op could have paid.

**Fix.** [The clock](wall-clock.md) starts afresh only at a price over `noop_fee_ceiling`. That page has the cost.

**Test.** `TestBriefFeeSpikesDoNotRestartTheClock`, written after the fix. The tester's case now takes 26 to 28 s. No judge saw it because sweeps only counted late lines. They now fail them.
