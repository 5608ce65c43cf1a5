# Bug 962: an order was signed anew after `lift --cancel`

**Found by** an independent tester, a model. Version 8 has it too, by its code. **Fixed** in version 9.

**How it showed.** A call was stuck, so the operator suspended the chain, and its no-op was mined. `--cancel` found no unsigned order. Once the no-op was final, the order was signed again, and traded. A stop that had reverted did the same.

**Cause.** The lift visits only unsigned orders, and a plain order keeps its slot until that is final. I had listed this as a limit of tries in flight, but it lasts for all of finality. The simulation's judge excused it too.

**Fix.** A lift that cancels keeps its scope and each lane's next nonce. A covered order whose try in an earlier slot comes to nothing is cancelled then, plain or guarded. One whose try does so before the lift is marked as having been due.

| Option | Verdict |
|---|---|
| Cancel each signed order at the lift | Orders in blocks are not in memory, and there may be millions. It would also send no-ops after calls that the manual lets finish. |
| Compare the time of its signature with the lift's | Clocks can go back. |
| **Compare its nonce** | Chosen |

**Cost.** One small record for each scope that was lately lifted so. The counts lack these orders.

**Tests.** `TestAnOrderWhoseTryComesToNothingAfterALiftGetsNoOther`. The judge of `TestLiftSeeds` now forbids any new try of an order that was signed at the lift.
