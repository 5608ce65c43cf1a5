# Bug 409: a dead run's passing error became permanent

**Fixed: see the last section. Found by** an independent tester, a model. The fix of [bug 428](bug-428-two-providers.md) caused it.

**How it showed.** A job's second leg died of one endpoint error. The process reran the job with new providers, and each rerun died at that leg.

**Cause.** Each send saved the failures of the client's other providers, and the dead run's was still among them. The rerun's first leg did so though it only met its old order.

**Fix.** Only a new order saves another provider's failures. An order that exists was not made because of them.

| Option | Verdict |
|---|---|
| Drop all of a job's providers once one is replaced | Not built. A script that makes a provider for each send would lose the failure before its fallback, and trade twice. |
| Undo bug 428's fix | Not done. A second trade is worse than a call that must be sent again. |
| Save only before a new order | Chosen. It adds no request. |

**Test.** "A rerun on the same client finishes a job that died of a refusal" failed first. The tester's script now fills both legs.

**Why no judge saw it.** No story reran a job of several providers on one client.

**What is left.** Another provider's new order still saves the dead run's failure, also if its job is unrelated. Nothing tells that from a fallback by a sender with a job of its own. "Open bug 409" is expected to fail.

[The rule for reruns](rerun-rule.md) does not help. In both stories the client sees one job fail and another send, and then the first job's call again. It must fail in one story and run in the other. Failing is the safe answer.

## The fix

[A job runs once](job-runs-once.md) replaced the code and the tests above. No job saves another's failures any more. A step's failure is saved at once, and `tries` lets it go again. Without steps, the rest of the work takes a new name.
