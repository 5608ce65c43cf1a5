# Bug 1160: a moment without gas trials reordered a tag

**Found by** an independent tester, a model, on real processes.

**How it showed.** An `exclusive` order had a `max_fee` of 12 times its cost, and no `gas_limit`. One of two endpoints erred on `eth_simulateV1` for 2.5 s, during its check. The next order passed it in 8 of 8 tags.

**Cause.** A trial on one endpoint shows nothing, so the call got all of `max_gas`. Its `max_fee` did not cover that, and the verdict blamed the order. [Bug 355](bug-355-holder-that-could-not-go.md) had the same mistake in a cross-check.

**Fix.** Checks and cross-checks now share the lane's record of missing trials. Until those have been missing for 30 s, such a check gives no verdict, so the order keeps its place. The tester's case then reordered 0 of 8 tags.
An order that can pay for `max_gas` still goes at once. One that could not pay even for its estimate and margin still steps aside at once, as does any whose endpoints have never had the method.
A lack that has lasted is remembered for two minutes, since an order that it has priced out may be checked only once a minute.

**Cost.** Where only one endpoint ever simulates, such an order holds its tag until a lane has seen that for 30 s. If many idle lanes take turns at it, none may, and it then steps aside like any order without a verdict.
A lack of over 30 s still counts as the manual's "without that", and lets later orders pass. A sender whose balance is short of `max_gas` is treated as before.

**What is left.** Another tester, a model, had one blip of 1 s and another 28 s later, on a lane with no trial in between. They counted as one lasting lack, and reordered 8 of 8 tags. The fix held through an election and killed executors.

**Tests.** `TestOnlyALastingLackOfTrialsPricesAnOrderOut`. `TestOpenBug1160TwoBriefLacksOfTrialsAreNoLastingOne` is expected to fail.
