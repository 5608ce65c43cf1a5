# Bug 251: stops that failed only in company traded one every 5 s

**Found** by an independent tester, a model. At a venue that reverts a transaction's second trade, 30 of 100 batched stops had traded after a minute. The others rested with `simulation_reverted`, though each would have passed alone.

**Cause.** The leader took any failed check of a stop as reason to let it rest. It guessed that company was to blame only after two failures on one ticket, and each firing makes a new ticket.

**Fix.** The check knows whether anything ran ahead of a member, and the verdict now says so. The leader counts such a failure for nothing, stop or not, and the order rides alone at once. The guess is deleted.
This also keeps a failure in company from being one of the two that end an order.

It could have led a carrier instead, with others behind it. But each such order would then cut the batch around it into another carrier, and those behind would often fail for the same cause.

**Tests.** `TestStopsThatFailOnlyInCompanyDoNotRest` failed first. In the tester's case all 100 now trade in 0.3 s. With a cap of ten trades in a transaction, 1,000 stops take 0.8 s, where they took 54 s.

**Why no judge saw it.** A stop that rests breaks no rule of safety, and the simulation's stops all ran in the end.

**Cost.** A stop that fails for its own cause behind a member that ran takes a second check before it rests. One that passes alone pays for a whole carrier.
As with plain orders, several that each pass alone can all be signed, and the later ones can then revert on chain.
Another independent tester, a model, measured that on 40 batched stops with a limit price. In four runs 11, 21, 21 and 21 ended `reverted`. Before, it was 1, 10, 10 and 1, since more of them rested and traded later.
During an upgrade an old lane does not report company, so its orders do not ride alone for it.

## Is that worse than without the guard?

No. The tester's case was run three times on each route. Ten of the 40 stops fit their limit at once. These ended `reverted`:

| Route | The last release | With the fix |
|---|---|---|
| Plain | 30, 30, 30 | 30, 30, 30 |
| Guarded, each alone | 30, 30, 30 | 30, 30, 30 |
| Batched | 1, 1, 1 | 21, 21, 21 |

Each stop passes its own check, so on any route it is signed, and its own revert ends it. The last release spared batched stops only through this bug: it let them rest for what another member had done.
So nothing is changed. A stop that should outlast such a revert needs `retry_reverts`, or under the guard its limit as a precondition.
