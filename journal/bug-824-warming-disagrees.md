# Bug 824: honest endpoints disagreed on the run that warms

**Found by** an independent tester, a model, on real processes. It came with [warming](provider-gas.md), and no release had it. **Fixed.**

**How it showed.** One of two endpoints took no state overrides, or capped a call at 18,000,000 gas. Carriers of four or more members without a `gas_limit` then got no verdict, and `status` warned of `endpoints_disagree`. Forty orders took 17 s or more, for 2.5 s. Nothing was lost or doubled. Caps from 25,000,000 up were not affected.

**Cause.** That run calls `LensAddress`, which has code only in a shared call. So it ended as `Succeeded` on one endpoint, and as `NoCode` on the one that took each run apart.

| Fix | Verdict |
|---|---|
| Compare no outcome of that run | Not built. An endpoint that read a condition wrongly would no longer be noticed there. |
| Have it call a contract that is always there | Not built. The guard refuses a call of itself, and a venue must not be called. |
| **Take those two outcomes for one, in that run alone** | Kept. Only its gas is used, and the most that any endpoint reports. One that runs them apart measures each member cold. |

**Test.** `TestARunThatWarmsAgreesWhetherOrNotItSharedACall` failed first.

**Why no test saw it.** The tests of shared calls have one endpoint, so nothing compared the two ways.
