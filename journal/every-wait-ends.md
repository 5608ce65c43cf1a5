# Every wait ends

**The problem.** Testers kept finding orders that waited needlessly, or for ever. The simulation asked only that all orders end within a minute of the last fault. Its finality took 8 blocks, so a needless wait for one never showed.

**The judge,** in `waits_test.go`, reads each unsigned order once a second, as a client would. It fails a run if one of these lasts for 10 s after the faults have ended:

- An order's own terms would let it trade, and it has no cause to wait that the manual gives. The judge works the causes out from the chain and the other orders' states, and never asks the scheduler.
- It names a cause that cannot be true, or an order that has ended.
- Orders say that they wait for each other in a circle.

`TestTheJudgeOfWaitsNoticesWhatIsPlanted` plants each. `TestEveryWaitEnds` draws three tags with `exclusive`, priorities, named signers, `after`, `oco`, triggers, sources and fee limits, on one or two shards, plain, guarded and mixed. Finality takes 30 s.

| Run | Failures | Cause |
|---|---|---|
| 800 seeds | 16 | [Bug 355](bug-355-holder-that-could-not-go.md) |
| 3,500 seeds, with that fixed | 3 | [Bug 357](bug-357-turn-after-a-reorg.md), in which an order said that it waited for itself |

Part of the first fix was then undone, so a long run still fails on what is left of bug 355. CI plays 10 seeds.

I chose a story of its own over a judge in every storm. Storms have halts, restores and full chains, and each would need an excuse.

**What it does not see.** An order that always has some true cause, as in [bug 334](bug-334-skipped-stop-passes-urgent.md). A `max_fee` that is tight but enough. Revisions, cancellations, quotas and a second chain, which it does not draw.
