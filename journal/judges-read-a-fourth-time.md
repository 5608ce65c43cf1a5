# The judges, read a fourth time

A second reader, a model, which wrote none of them, checked the changes that only their authors had read. It then tightened what it could of the list that [the third reading](judges-read-a-third-time.md) left. Nobody else has read its own changes.

## Verdicts

| Change | Verdict | Evidence |
|---|---|---|
| The audit counts a revert in an orphan (7d097c35) | True to the manual, but too wide. The guard's page stops an order's carriers at its last revert, and a reorg cannot take a no-op back. But an orphan from long before a carrier was signed excused its no-op too. Narrowed. | Of the eight planted cases, the audit before that commit refuses the three sound ones. That commit accepts one of the five violations. |
| `price-source` expects `delayed` (0d2bcfda) | Right, and as strict. "Tries" in the orders' page gives that reason to a price that grew too old. The scenario still wants exactly one void try, and then a trade. | Reading, and a run |
| `gaps_test.go` since 2262fc80, its 60 s | Stricter. `minute_test.go` has taken its place, and has only the manual's exceptions. | Reading |
| The same, its wait before a no-op | Mixed. It now judges `delayed` too, and gives a sound call behind others about 40 s. But its 5 s for a stop and its slow blocks were looser than the manual, and only the restart's case had a planted violation. Tightened. | See below |
| Bug 350's test is expected to fail again (e2d61d48) | Right. Its body and its 20 s never changed. The fix was undone because it doubled trades, and the bug is listed. | It fails with `nothing is signed`. |
| Bug 270's test (45779946) | As strict, with the same 10 blocks. It no longer restarts the nodes, since they start in that dialect. | Without the fix it takes 36 blocks, and fails. |
| The guard's broadcast test has 5 s again (f650dd46) | Its limit is restored. Its mock now mines a tip that is too high, but the test then fails, so that is as strict. | Reading, and a run |
| The six judges of the third reading | Each is stricter than it was. The register's allowance for a repeated `too_late` follows the manual. | Each planted test fails when its rule is taken out. |

## Tightened

| Judge | Now | Planted in |
|---|---|---|
| The audit, on a carrier's no-op | A revert counts only if its block was made by the no-op, and was still in sight when the carrier was signed. That holds for a canonical block too. | `TestOnlyALastRevertInSightExplainsACarriersNoop` |
| The audit, after a restart | A no-op after 5 s needs a later nonce of its lane that had only no-ops, as a fence has. | `TestACallThatIsOpenAtARestartHasOneTurnAndNoBlame` |
| The audit's register | No revision is saved after it, or one with a later expiry, got `expired`. | `TestARevisionThatHadExpiredStaysRefused` |
| The simulation's checker | No copy of such a revision is saved, in a run with no rollback. | `TestTheCheckerHoldsAnExpiredRevisionToStayRefused` |
| The simulation, on a stop's early no-op | It must be `delayed`, and the chain must have forked at the block that fired it. Any stop whose check had once failed could be blamed after 5 s. | `TestTheCheckerAllowsAnEarlyNoop` |
| The simulation, on slow blocks | A call keeps its nonce for a block time at least. With blocks of 20 s or more it had no time at all. | The same |
| The simulation, on an old price | It excuses no early no-op while an earlier call of its tag is unmined. | `TestTheCheckerLetsAnOldPriceEndATryOnlyWithNoEarlierCallOfItsTagUnmined` |
| The limit on settling | A lane at a trap no longer stops the clock of a plain order that is signed in another. | `TestATrappedLaneStopsNoClockOfAnOrderInAnother` |

Each planted test failed on the judge as it was, but for the checker's on `expired`, whose rule is new. `TestACallWithAnOldPriceWaitsForAnEarlierOneOfItsTag` shows that the lane keeps the rule on tags.

The simulation's existing tests passed with these, and so did `mixed`, `mixed-guarded`, `full-restart` and `price-source` on real processes, once each. No soak has run with them, and the record that led to 7d097c35 was not judged again.
With `-seeds 800`, `TestPrivateSeeds` passed, and `TestSeeds` failed on seed 701 alone. That run takes 62 s to settle after 12 rollbacks, where the limit is 60 s. It fails alike with the earlier judges, at b6f5b43e, and was not traced.

The simulation's case for a restart now comes before that for an unfired stop. Since bug 437's fix, the latter would have demanded 25 s for a pooled stop ahead of a fence, where the manual gives 5 s. No run had shown that.

## Still looser

- The audit takes any failure of a guarded order for a cause of its own, or any cancellation, to explain its carriers' no-ops, even earlier ones. It also adds up reverts that never stood on one branch.
- The audit and the soak let a call with an old price get its no-op while an earlier call of its tag is unmined.
- The simulation does not hold that a first call keeps its nonce past 25 s while it only waits for room or for lower fees. The checker of 2262fc80 held that for a base fee over the ceiling.
- The simulation's `ranBefore` cannot order two members of one carrier.
- A lane at a trap still stops the clocks of its chain's unsigned and guarded orders.
- These are as the third reading left them: the two no-ops of `TestOpenBug341...`, bugs 358 and 438, `cannotPay` and the race detector's reach. Its rule for unfired stops belongs to [bug 437](bug-437-a-pooled-stop-behind-a-gap.md), and was not read.

## Later changes

Independent testers, which were models, read these. None ran a case on them.

| Change | Verdict |
|---|---|
| Bug 437's rule in the audit | Stricter than before. But under a clock's fault it excuses a pooled stop that its own no-op displaces within the slack. |
| A restart's 5 s, in the simulation | Follows the manual, but does not ask for its two blocks. |
| Bug 395's answer, in the simulation | Was accepted for any submission. Now only a higher revision of a stop that has fired may get it. That has no planted test. |
| Bug 442's test | Weaker. It gives the transport a minute, where the old one wanted a signature in 2 s. |
| Bug 436's two tests of a dear tip | Weaker. They now allow the first call's no-op, as the guarantees do. Only their author has said so. |
| `isGapBelowFence`, for bug 490 | Looser than the manual. It does not check that an outsider had used that nonce. |
| The audit, on a lookup of a carrier's key | Changed after two chaos scenarios failed, since bug 417's fix answers a lost carrier's key with a member. It accepts any order with that hash, and does not judge the reply further. Another hash is planted. |
| The replaced tests of bugs 302, 365, 428, 440, 445 and 463 | As strict |
