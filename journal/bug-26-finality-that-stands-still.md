# Bug 26: while a chain finalized nothing, the wrong endpoint confirmed orders

**Found** by an independent reviewer, a model, on real processes.

**How it showed.** One endpoint truly said that nothing was final, and the other called its head final. Kestrel called the honest one silent, advised replacing it, and confirmed an order that a reorg then removed.

**Cause.** A final block that stood still counted as no answer. But "this one is stuck" and "that one is early" look the same.

**Fix.** That rule is deleted, whatever `min_endpoints` is. Two final blocks that differ are a dispute: ends wait, and `endpoints_disagree` says so. Beside a third endpoint the warning is only `degraded`, since nothing waits.
A head that stands still gives the other endpoint no say either, by the quorum of [bug 24](bug-24-one-endpoint-believed-alone.md), and its warning says that either may be wrong.

**Tests.** `TestAFinalBlockThatStandsStillIsADispute` failed first, under both settings. `TestWithTwoEndpointsOrdersWaitForOneThatIsOut` has the case on processes. The reviewer's own test passes.

**Cost.** An endpoint that is really stuck holds ends until it is mended, removed or outvoted. On a public chain the warning comes after 15 minutes.
