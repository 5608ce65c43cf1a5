# The judges, read a third time

A model that wrote none of them read the changes to judges, existing fault tests and the manual from 27875349 to af3bc891, and the later widening of the audit's rule for unfired stops. An independent tester, also a model, had read those for the provider and for bugs 163, 231, 270 and 406. The verdicts come from reading, except where a test is named.

## Verdicts

| Change | Verdict |
|---|---|
| The audit's [unfired stops](unfired-stops-in-the-audit.md) | Follows a rule that the manual had. It assumes that no reorg puts a call back in a pool. |
| Its widening to any call behind a gap | Looser. One planted violation is now accepted, and the manual was reworded to match. The manual is restored, and the case is listed as [bug 437](bug-437-a-pooled-stop-behind-a-gap.md). |
| The soak's `webhooks_lost`, once for each shard | Looser: it took any shard's number. Tightened. |
| The soak's restore of two shards | As strict with one. With two, the earlier loss excuses orders of both. |
| [`.ci/run`](ci-on-a-busy-host.md) | Looser under the race detector. Every test still runs without it, unchanged. |
| Bug 429, simulation | Follows the manual, since its model knows which bytes are refused. |
| Bug 429, audit | Looser: it excused a call to any other contract. Tightened. |
| Bug 429, soak | Stricter on the reason. It dropped a planted case that was right: see below. |
| Bug 415 | Stricter on bumps. The no-op that both judges now allow is the fix itself, and needs an earlier revision. |
| Bug 433, simulation | Stricter from version 7 |
| Bug 167's tests | Stricter on their one seed. The search of 200 seeds is gone, and five of those fail. |
| Bug 358's tests | Narrower. They hold its causes, and nothing times a sound order on a cluster. The old test ran only on request. |
| Bug 338's test | As strict on gaps, and stricter on tries. It now gives the fence 137 s before the limit on settling starts, which is open bug 350. |
| `barred` counts reverts that a recovery found | Right. It forbids more bumps, and explains their no-ops. |
| Tests of bugs 265, 323, 339, 341 to 344, 352 and 354 | As strict or stricter |
| Bug 355's expected failure | Shows the remainder. Its old case is a plain test. |
| `TestWithTwoEndpointsRequiredNoCallIsSignedOnOne` | As strict |

## Tightened

| Judge | Now | Planted in |
|---|---|---|
| The audit's register | No revision is saved after it, or a higher one, got `too_late`. Version 6 and orders from before a restore are exempt. | `TestARevisionThatCameTooLateStaysRefused` |
| `outlivedItsPrice` | Only a price that the pull-oracle contract may refuse excuses a no-op. | `TestOnlyAnOldPriceExcusesAnEarlyNoop` |
| `webhooks_lost` | The shard must exist. | `TestTheJudgeFindsEachPlantedViolationAndNothingElse` |
| `ranAgainAfter` | On one chain it compares blocks and places in them. It had compared times, which all blocks of a fork share. | `TestTheCheckerKnowsTheTurnsWithinABlock` |
| The limit on settling | Each order has a clock of its own. A trap that rests stops only its own, and those of orders that wait for others. | `TestATrapThatRestsStopsNoOtherOrdersClock` |
| `auditMarked` | `LeftGuard` is held to the order's specs at every change. | `TestTheCheckerKnowsWhichOrdersHaveLeftTheGuard` |

The whole simulation passed with these, so they showed no new bug. The audit's and the soak's changes were tried only on made-up records.

The register was also too strict. Since the fix of bug 433, a repeat rightly gets `too_late` while its stop rests, and the register called that not linearizable. It now accepts that behind a refusal, or an unanswered request, of a revision as high.

## Still looser

[A fourth reading](judges-read-a-fourth-time.md) has tightened some of these.

- All three judges let a call with an old price get its no-op while an earlier call of its tag is unmined. The manual and the lane have it wait. The soak had refused that, and needs a whole run before it does again.
- A lane that stands at a trap stops the clock of every order on its chain.
- The audit allows a no-op after 5 s following any restart, with or without a fence. It also accepts the two no-ops of `TestOpenBug341...`, though one of them was bug 344, which is fixed.
- The audit cannot see that a reorg put an unfired stop back in a pool. It excuses one that a pool holds behind a gap. After a reorg it does so even if the gap has closed again, when nodes would show the call.
- Neither the register nor the simulation's checker holds an `expired` revision to stay refused.
- `TestTheTimeToDrainCountsAQuotaAndAWarningNamesIt` fails on [five seeds of 200](bug-167-quota-not-configured.md), in a stop of signing that nobody has traced. It is listed as [bug 438](bug-438-signing-stops-behind-a-quota.md).
- No cluster's test shows bug 358, and none times an order for bug 270.
- Both `cannotPay` judges follow the product's own sums.
- The race detector sees only the simulation's storms, and no subtest named `geth`.

## The manual

No promise was reworded to close a listed bug. These say less than they did:

| Page | Change | Verdict |
|---|---|---|
| Guarantees | A guarded try can run after its order was revised. | The guard's page said so already, and bug 415's fix narrows it. |
| Mechanisms | An unfired stop gets its early no-op if no node "is known to hold" it. That was "holds". | Weaker, and written after soaks had failed. The guarantees already let such a stop go unsent, and the other outcome is a trade on an orphaned price. The journal names no attempt to ask nodes for the call by its hash. The old words are back, and the case is listed as [bug 437](bug-437-a-pooled-stop-behind-a-gap.md). |
| Guard | `max_fee` pays for an order's own skips, so a stop can end as `fee_limit`. | A real change of a promise, made by bug 231's fix. |
| Operations, treasury | The time to drain, and how long a balance lasts, can be `unknown`. | The figures were false there. |
| Guarantees | Slow blocks and a price between the ceilings break promises. | Listed, as bugs 386 and 385 |
| Webhooks, guard | New IDs after a recovery, and a lost carrier's hash | Listed, as bugs 407 and 417 |
| Chains, security, private sending | An endpoint's failure costs its quota. One can keep back blocks while the others lag. A relay must not try a call for over 25 blocks. | Limits that those pages had not stated. No listed bug stood for them. |
