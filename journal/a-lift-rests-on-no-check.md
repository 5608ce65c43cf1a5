# A lift rests on no check, and a rehearsal on the real one

**The problem.** `suspend lift --cancel` spared a due order whose sift had only failed. Testers found four ways in which such an order was sound, had been traded by another keeper, and then traded again:
bugs [838](bug-838-a-misjudged-order-trades-twice.md), [839](bug-839-never-sifted-again.md), [840](bug-840-a-lift-believes-one-endpoint.md) and [841](bug-841-a-recovery-saves-an-order-from-a-lift.md). In a fifth it [cancelled too much](bug-842-a-lift-cancels-what-fires-after-it.md).

**The design.** The lift cancels every unsigned order that it covers and that has been due while suspended. A cancelled order is reported, and can be sent again under a new key. A second trade cannot be undone.

Each change of a suspended order that is or was due leaves a mark: the entry from which it was due. An order that is due and has no mark has been so all along. So setting a suspension still changes no order, and the mark rides on a change that is made anyway.
The lift keeps its own entry, and takes the orders whose marks are no later. `Suspension.HasStopped` answers for the counts, the report and the lift.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Should a better check decide? | No | Any check can miss the moment at which the other keeper traded. |
| Is an order marked while only other orders of its chain are suspended? | No | A watch may stay suspended for weeks. Every stop that met a wick in that time, while Kestrel was free to trade it, would be lost to the next `--cancel`. |
| What of an order that a recovery holds? | It keeps its mark. One with no trigger and no `after` is due once its time has come. | Refusing the lift while any order is held: one client that never replays would block it for good. |
| Can a revision escape a sweep that is under way? | No, the lift takes the order first | |
| What does `--cancel` do at version 8? | It is refused, and names `kestrel upgrade` | A leader that cancels key by key: it cannot see an order that was revised, and an election would leave half a lift. |
| And under a suspension that stood through the upgrade? | An order also counts if it has a verdict from that time, or if its story last went on between the chain's first suspension and the raise ([960 and 961](bug-960-a-lift-across-the-upgrade.md)) | Refusing until that suspension has gone, which leaves only `--release`. |
| Which check does a rehearsal get? | A lane's cross-check, as a blocked stop does: the conditions, the call and the postconditions, on two endpoints that agree | A whole batch that stops before its signature: it takes a lane's turn from live orders, and an executor of version 8 would ask for that signature. |

These were argued on paper.

**Cost.**

- A stop-limit whose limit never held is now cancelled too. `suspend list` counts those apart, and the orders that would fail with them.
- Checks are dearer than sifts. Ten thousand fired stops showed their passes after 0.7 s before, and after 3.3 s now, plain or guarded, in one run each on four busy cores. With 50 ms between checks, where there are now 20, it took 9 s. One lane checks 64 at a time, so distant endpoints slow that further. Rehearsals keep their eighth of a quota, by an estimate of their calls.
- Of the time before the upgrade, a lift misses an order that was then revised to another chain, or gained or lost its trigger, without having passed. It may also take a stop that fired in that time while nothing covered it, or that a recovery then held.

**Evidence.** The simulation's checker follows from the log alone which orders have been due while suspended. It requires that a lift cancel each, that none is signed afterwards, and that no other is cancelled.
`TestLiftSeeds` adds revisions, restores and wrong endpoints to the usual faults. Version 8's code fails it at the first seed. The fix passed 400 plain and 400 guarded seeds, with 14,000 cancellations and 941 rollbacks.
On real processes, a suspension stood through a rolling upgrade from version 8. Rehearsals went on beside the old executors, `--cancel` was refused until the raise, and it then took ten stops that had fired and been revised under the old build.
