# Bug 864: dust in every block put off a liquidation

An independent tester, a model, found it.

**What happened.** With 250 ms blocks and endpoints 200 ms away, a subject whose version changed in each block was not signed in 60 s, and spent 250 keys.

**Why.** Each version was a new run, which had to rest, fire and wait for a block before the next answer disowned it.

**The mend.** From version 9 the subject [keeps its run](one-run-until-a-trade.md), with its place in the queue.

**What it cost.** Nothing, but it is no full cure. A run is still signed only on its subject's last answer, so its check must fit between two new versions. In the tester's case the subject traded after 6.7 s when plain and 0.8 s when guarded, beside 1 s for a quiet one.

**Tests.** `TestANewVersionKeepsAFiredRunAndItsPlace`.
