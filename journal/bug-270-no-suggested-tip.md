# Bug 270: without `eth_maxPriorityFeePerGas`, the first orders waited many blocks

**Found by** an independent tester, a model, who had the endpoints refuse that method. Orders waited up to 19 blocks, with no warning.

**Cause.** With no suggestion the first offer is `min_tip`, and only fee bumps find what miners want.

**Fix.** Such an endpoint's suggestion is its `eth_gasPrice` less the base fee of its own head, read in one request (`tip.go`). It then counts like any other.
`eth_feeHistory` was the other option, and was not built. An endpoint with few methods may lack that too, and empty blocks show no tip.
The `guard` commands had the same fault, and sent nothing at all. They now tip the gas price there.

**Tests.** `TestATipIsSuggestedWhereNodesHaveNoMethodForIt` failed first. `TestAnOrderIsPromptWhereNodesSuggestNoTip` asks real processes for inclusion within 10 blocks. They replace the open bug's test in the simulation, which has no RPC methods and so cannot see this fix. The guard's case is "none suggests a tip".
On real processes, with miners that want 100 times the usual tip, the first order took 12 blocks and five attempts before. It now takes one of each.

**Why no judge saw it.** Where a test's node lacked the method, `min_tip` was enough.

**Cost.** Such an endpoint gets one more request, of two calls, for each suggestion. That is every 2 s, and at each fee bump.
