# Bug 270: without `eth_maxPriorityFeePerGas`, the first orders wait many blocks

**Open.** An independent tester, a model, had the endpoints refuse that method. Orders waited up to 19 blocks, with no warning. The manual never asks for it.

**Cause.** With no suggestion the first offer is `min_tip`, and only fee bumps find what miners want.

**Test.** `TestOpenBug270AnOrderIsPromptWhereNodesSuggestNoTip` takes 36 blocks, and 6 with a suggestion. No judge saw it, since every test's node has the method.

**No fix has been tried.** The tips that recent blocks took could stand in for it.
