# Bug 907: after a final block's reorg, a subject stayed `traded` with no trade

An independent tester, a model, found it.

**What happened.** Five runs failed as `undone`, and their versions never got another. That is beyond the fault model, but no client can send a run again.

**Why.** The version's set stayed won.

**The mend.** From version 9 it is freed once the run's nonce is finally used for something else, unless another of its tries could still run.

**Tests.** `TestAVersionWhoseFinalTradeIsUndoneGetsAnotherRun`.
