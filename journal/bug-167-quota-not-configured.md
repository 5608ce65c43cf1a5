# Bug 167: a quota that is not configured is found slowly

**Found** by an independent reviewer, a model, who [ran the budget's tests on other seeds](judges-checked.md). **Open.** No fix was tried.

| In the simulation, behind three providers of 300 calls a second | Seen | The test's bound |
|---|---|---|
| Calls refused for each that got through, on one endpoint | 0.52 on one seed of ten, and about 0.35 as a rule | 0.5 |
| The time to drain that is promised 8 s into a cascade, over the time taken | 1.27 to 1.79 on six seeds, and up to 2.5 in [earlier runs](one-budget.md#the-time-to-drain) | 1.5 at first, then 3 |

The budget learns such a quota from refusals, and [grows until it is refused again](one-budget.md#learning-the-limit). No order is lost.
Both `TestOpenBug167` tests play up to eight seeds with the strict bounds. The plain tests play one seed.
