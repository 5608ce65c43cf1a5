# Bug 80 (open): a reorg of a final block, a sole endpoint, and wrong clocks

**Found** in earlier work. The manual admits each. No fix was built, for lack of time.

| Fault | Test | What is known |
|---|---|---|
| After a reorg of a final block, ended orders keep ends that are untrue, and nothing names them. | `TestOpenBug80AnOrderWhoseFinalBlockWasUndoneIsNotConfirmed` | The first answer cannot be prevented: until the reorg, the chain is the same as one that keeps the block. Naming the keys and sending a correcting event is possible. |
| Undone calls that nodes refuse get their no-ops in turn. In the simulation, eight now take 40 s, and thirty over a minute. | `TestOpenBug80ReopenedSlotsAreFilledWithinAMinute` | Giving them no-ops together would give up confirmed calls that might still be mined. |
| A sole endpoint is believed. | `TestOpenBug80ASoleEndpointsInventedRevertIsNotBelieved` | With no second source, a consistent lie is the same to Kestrel as the truth. Only running a node or a light client would tell them apart. |
| A majority of wrong clocks expires orders. | `TestOpenBug80ClocksThatAreADayAheadOfTheChainExpireNothing` | Timers could stand still while the agreed time is far from the times of new blocks. |
| A leader whose state has diverged answers until checksums are compared. | None | The fix of [bug 5](bug-05-restart-after-leap.md) cut that to one report period, a second. |
