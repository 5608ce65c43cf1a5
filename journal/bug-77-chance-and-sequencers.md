# Bug 77: what chance, or a sequencer, can still cost

**Closed** in version 6. A call that builders pass over [tries again](tries.md). What a passed-over no-op pays, and a call that a sequencer keeps, are limits, and stand in [the guarantees](../docs/guarantees.md#what-no-sender-can-do).

**Found** earlier, as [giving-up.md](giving-up.md) tells. `TestACallThatThreeSlowBlocksPassOverTradesOnce` holds the first part. The rest of this page tells of version 5, whose tests are gone.

## What was left

| Part | | Test, expected to fail |
|---|---|---|
| A sound call that builders pass over three times is given up | **Tried and failed.** After three 12 s blocks it looks exactly like a shunned one. With a fourth in `failedTrial` this test passed, but its no-op had one block: `TestEveryGapIsFilledInTime` failed, and `TestFullBlocksHideAnIgnoredCallOnlyForAWhile` had a gap of 72 s. Four passes would still lose the call. | `TestOpenBug77ASoundCallOutlastsThreeBuildersThatPassItOver` |
| A no-op that is passed over once pays its ceiling | **No fix is possible.** With 12 s blocks one block is then left. A chance pass looks exactly like a chain that wants nearly the ceiling, which `TestEveryGapIsFilledInTime` requires to be cleared. | `TestOpenBug77ANoopThatIsPassedOverOnceStaysCheap` |
| Nothing displaces a call that a sequencer keeps and does not mine | **No fix is possible.** It refuses every other transaction for that nonce, and Kestrel has no other way to use one. | `TestOpenBug77ACallThatASequencerKeepsIsCleared` |

The first two are the price of the 60 s, and a longer promise would make them rarer. [A call behind a no-op](bug-33-no-trial-of-its-own.md) now gets all three blocks too, where it had one or two.
