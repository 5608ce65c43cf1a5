# A second reading of the changed judges

An independent reader, a model, who wrote none of these changes, asked whether each is as strict as before, or as the promises allow. It planted a violation where it had a doubt, and judged the rest by reading.

| Commit | Change | Verdict |
|---|---|---|
| 6829e01b | The soak excuses a stopped order that waits for a recovery | The wait is right, and **the excuse was too wide.** It passed an order that was signed again during the recovery, one whose try ended after it, and one that counted a further try. All three fail now. |
| bbc8847f | Shares add up under a `max_fee` too | Stricter for a shortfall, but **looser in one case:** an overcharge passed if the carrier was last seen open. That fails again. |
| 5d022282 | A repeat may show an earlier revision | Right, since that answer does not say that it was replaced. It did not ask that the earlier one had run, and now does. |
| 9ed6c748 | The audit judges both histories | Stricter. Each new excuse lies within a rule that was off for the whole run. But bug 86 was closed while benchmarks keep the 3.25 s, so it is open again. |
| ec9c7221 | A flood may not lift the fee past the ceiling | Stricter. Under half the ceiling its new cap is over 13 blocks' gas, so it asks no less there. |
| a7c0f004 | Two shards in the simulation | Stricter for reopened nonces, and the same otherwise. Sharded runs skip no blocks. |
| bd37c78d | An open bug's test may not pass | Stricter |
| bdf741b2 | A rare bug's search runs only when asked for | It could not fail CI before bd37c78d either. Nothing now notices if bug 167 is gone. |
| 510f005b | Batches only where declared | Stricter by default, since the venue now changes after signing. The old case is no longer promised for `batched = true`, as the guarantees say. |
| 212517d6 | Top-ups in the audit | No client's order is judged more kindly. A top-up's cancellation is always believed, and its need and the daily cap are not judged. |
| 5554fb24 | `overtookRefusal` | Right. It asks that the refusal show a try of other content, and that the revision be saved only after that try. |
| The same | `asChecked` | Stricter, but it missed an order that names its signer beside a guard. That is plain too, and is now held to its simulation. |
| The same | `isTrapped` | Kept. Bug 188 cannot meet the simulation's limit on settling. The pause covers every lane of that run, which is more than the bug needs, but no limit on gaps pauses. |

Benchmarks were not given the tighter limit, because many overload their chain or its quotas on purpose, and their record does not say when. The audit would blame sound checks.

The fixes 542052d8, 4e273c93, a0bf3444 and d2d856f0 were read too, and no mistake was found. The fix of bug 190 changes nothing with 12 s blocks, where both of its limits are cut to 25 s. Checking that showed [another case of bug 33](bug-33-no-trial-of-its-own.md#pools-that-lose-a-no-op).

## Fresh soaks

Each ran once, for 5 minutes at 300 orders a second, on three cores of a busy machine. That load comes nowhere near the fee ceiling.

| Route | Seed | Orders | Faults | Result |
|---|---|---|---|---|
| Plain | 60418162 | 79,068 | 115 | No rule broken, by the old judge or the narrower one. Seven orders needed its excuse. |
| Guarded | 2096470670 | 81,356 | 109 | No rule broken |
| Guarded, with the fixes of bugs 193 and 197 | 3602815376 | 81,094 | 105 | No rule broken |

## A third reading

An independent tester, a model, read the changes to judges and tests in 03363755, 2acebcf1, edf7bd91, 60256832 and 927b9ecf, and planted no violations. Four are as strict as before, or stricter.
In 60256832, a guarded T6 takes its count of pending orders from the stores. That shows that they are signed, and not that the pools hold them.
