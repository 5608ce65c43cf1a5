# Bug 265: the figures for funds and health can be too hopeful

**Open. Found by** an independent tester, a model.

| How it showed | Cause | What a fix needs |
|---|---|---|
| An election erased `funds_low`, and the page said "All healthy". | The pace of spending is only in the leader's memory. | Saving it, or rebuilding it from the ledger's orders |
| "Lasts" was up to 8 times too long in a cascade's first minute. | The shortest average is over a minute. | A shorter one, which must not take one dear call for a rush. The same pace plans top-ups. |
| With one endpoint of two dead, the page said "All healthy" for 12 s. | Not traced. Probably an endpoint is reported only after a long silence. | A state for an endpoint in doubt |

No fix has been tried.

**Tests.** `TestOpenBug265AWarningOfLowFundsOutlastsAnElection` and `TestOpenBug265APaceIsWithinAHalfEarlyInACascade` are expected to fail. The second gives 6.6 times after 10 s. The third row has no test.

**Why no judge saw it.** The test of the warning had a steady flow and one leader.
