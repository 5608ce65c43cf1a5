# Bug 77: what chance, or a sequencer, can still cost

**Found** earlier, as [giving-up.md](giving-up.md) tells. **Open.** I changed nothing for it, for these reasons.

| Part | Why no rule mends it within the 60 s | Test, expected to fail |
|---|---|---|
| A sound call that builders pass over three times is given up | After three 12 s blocks it looks exactly like a shunned one. A fourth would leave its no-op one block, so a single chance pass would break the 60 s, and four passes would still lose the call. | `TestOpenBug77ASoundCallOutlastsThreeBuildersThatPassItOver` |
| A no-op that is passed over once pays its ceiling | With 12 s blocks one block is then left. A chance pass looks exactly like a chain that wants nearly the ceiling, which `TestEveryGapIsFilledInTime` requires to be cleared. | `TestOpenBug77ANoopThatIsPassedOverOnceStaysCheap` |
| Nothing displaces a call that a sequencer keeps and does not mine | It refuses every other transaction for that nonce, and Kestrel has no other way to use one. | `TestOpenBug77ACallThatASequencerKeepsIsCleared` |

The first two are the price of the 60 s, and a longer promise would make them rarer. [A call behind a no-op](bug-33-no-trial-of-its-own.md) now gets all three blocks too, where it had one or two.
