# Bug 437: a stop that a pool holds behind a gap gets an early no-op

**Found** in [the trace of a soak's failed audit](unfired-stops-in-the-audit.md). We first reworded the manual, which [a second reader](judges-read-a-third-time.md), a model, judged a weaker promise. **Open.** No fix was tried.

The manual gives a no-op after 5 s of a false trigger only to "a stop that no node holds". But a stop whose firing block a reorg removed also gets one while a pool holds it behind a nonce gap. It loses a try by that.

**Cause.** The lane learns what a pool holds from its pending nonce, which counts nothing behind a gap.

**Left to try:** ask the nodes for the call by its hash. That would cost calls, and a stop that is kept can trade on a price that the chain no longer has in its history.

`TestOpenBug437AnUnfiredStopThatAPoolHoldsBehindAGapKeepsItsTry` shows the no-op 5.1 s after the reorg. Without the gap, `TestAnUnfiredStopThatAPoolShowsKeepsItsTry` passes. The audit still excuses the case, so soaks do not show it.
