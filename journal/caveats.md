# The caveats of version 6's manual

A model read the manual at 2262fc80, and listed 27 caveats that stood for bugs. This is what became of each. I ran only the tests of rows 11, 12 and 27. The other verdicts are from the bugs' pages.

| Row | It allowed | Now |
|---|---|---|
| 1 | Two plain tries run after a final block's reorg. | Kept as a limit. `once` or the guard removes it. |
| 2 | The 60 s restart or stand still beside a healthy signer. | Fixed by [the wall clock](wall-clock.md). It left [bug 340](bug-340-carriers-without-room.md), [bug 343](bug-343-pools-that-keep-forgetting.md) and [bug 346](bug-346-a-first-cascade.md). |
| 3 | A sound stop loses a try for its neighbour's fault. | That try is [not charged](blame.md). The no-op itself is [bug 341](bug-341-brief-outages-count.md), [bug 342](bug-342-a-few-stuck-calls-cost-a-line.md) and [bug 344](bug-344-a-new-holder-clears-too-soon.md). |
| 4 | A call that no miner saw is `unincludable`. | Fixed: [bug 232](bug-232-sound-calls-unincludable.md). |
| 5 | Orders wait up to 100 s behind a full quota. | The slow repair is [fixed](finish-first.md). What a quota carries is kept as a limit. The soak's waits with no quota are not traced. |
| 6 | Nine open bugs had become limits. | Bugs 24, 53, 78 to 82 and 105 were [opened again](judges-without-excuses.md#tests-that-came-back). Bug 42, the L1 fee, is kept as a limit. |
| 7 | A fired stop is bumped for a minute without its trigger. | Kept as a limit. The strict rule lost 100 of 100 stops. |
| 8 | A call by hand trades again, and drifting clocks expire orders. | [Bug 105](bug-105-call-from-another-shard.md) and [bug 80](bug-80-beyond-the-fault-model.md) |
| 9 | `store open` loses writes, and a lost cancellation lets a retry run. | [Bug 79](bug-79-limits-of-a-total-loss.md) |
| 10 | A key that is newer than the kept state runs its orders again. | Narrowed by [bug 425](bug-425-key-newer-than-the-snapshot.md). A key that no file or signer knows is [bug 114](bug-114-key-without-a-lane.md). |
| 11 | A swept trigger misses a short move. | Open: [bug 452](bug-452-swept-trigger-misses-a-move.md). No fix was built. |
| 12 | A trigger that differs in the lens is a minute late. | Open: [bug 453](bug-453-trigger-that-differs-in-the-lens.md). No fix was built. |
| 13 | An exclusive order starves. | [Bug 53](bug-53-exclusive-turns.md). A fix was built, and undone. |
| 14 | A corrupt leader trades wrongly. | [Bug 80](bug-80-beyond-the-fault-model.md) |
| 15 | One endpoint gives a false outcome, or has a call sent again. | Fixed: [bug 310](bug-310-included-on-one-endpoints-word.md), [bug 223](bug-223-resend-on-one-endpoints-word.md). A hidden block is [bug 24](bug-24-one-endpoint-believed-alone.md). |
| 16 | A reverting order stays live beside a source. | New ones are refused. The rest is [bug 247](bug-247-source-without-update.md) and [bug 299](bug-299-steady-source.md). |
| 17 | Skips and update fees pass `max_fee`. | Skips are fixed. The rest is [bug 231](bug-231-two-tries-one-max-fee.md). |
| 18 | Another token shares a team's turns. | Fixed: [bug 249](bug-249-teams-share-a-tag.md). |
| 19 | Any submit token gets an imported key. | Fixed: [bug 248](bug-248-imported-key-serves-all.md). |
| 20 | A batched order is confirmed with no trade. | Kept as a limit. No sender knows what a venue's success means. |
| 21 | A try's fee is left out, and the wrong try or revision shows. | Fixed by [bug 230](bug-230-failed-though-a-try-ran.md), but the terms of that revision are not shown. Fees after a recovery are [bug 295](bug-295-lost-tries-fees.md). |
| 22 | An end stays untrue after a deep fork. | [Bug 80](bug-80-beyond-the-fault-model.md) |
| 23 | The daily cap is paid several times. | Fixed: [bug 240](bug-240-empty-signer-renews-the-cap.md). A compromised store can still get one cap from each signer. |
| 24 | One chain or shard stops the others. | The chain is fixed by [bug 66](bug-66-dead-chain-and-shorter-chain.md), at the cost of [bug 375](bug-375-rollback-that-no-chain-shows.md). The shard is [bug 105](bug-105-call-from-another-shard.md). |
| 25 | A rehearsal stops production. | Kept as a limit. |
| 26 | A webhook's receiver books twice after a recovery. | [Bug 407](bug-407-webhook-ids-after-a-recovery.md) |
| 27 | An unanswered order holds its tag. | Open: [bug 454](bug-454-unanswered-order-holds-its-tag.md). No fix was built. |

The [known issues](../docs/known-issues.md) say which of these bugs are open today.
