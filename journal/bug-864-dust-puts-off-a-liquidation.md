# Bug 864: dust in every block put off a liquidation

An independent tester, a model, found it.

**What happened.** With 250 ms blocks and endpoints 200 ms away, a subject whose version changed in each block was not signed in 60 s, and spent 250 keys.

**Why.** Each version was a new run, which had to rest, fire and wait for a block before the next answer disowned it.

**The mend.** From version 9 the subject [keeps its run](one-run-until-a-trade.md), with its place in the queue.

That alone left it to luck, since a check still had to fit between two versions: the plain subject traded after 6.7 s once, and after 15.1 s the next time.
So while a run is being checked, the leader sets a new version aside and asks again, if the last one lasted under 2 s and neither a condition nor the intent changes. A client's trailing stop is held back in the same way.

The plain subject then traded after 2.1 to 2.3 s in three runs, beside 1.3 to 1.6 s for a quiet one.

**What it cost.** Such a run is signed on an answer that is fresh, but no longer the newest. Its version would have passed before it was mined in any case. A closing, a new condition and a first new version still stop the signature.

**Tests.** `TestAStopWhoseVersionChangesInEveryBlockTrades`, `TestOnlyAQuickSecondVersionWithTheSameConditionsWaitsForItsRunsCheck` and `TestANewVersionKeepsAFiredRunAndItsPlace`.
