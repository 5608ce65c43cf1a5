# Bug 442: a slow `eth_simulateV1` holds up orders that have a gas limit

**Found** by an independent tester, a model, on real processes. Version 7 narrowed it, and version 8 fixed it.

On Ethereum's model, an urgent plain order with `append` and `gas_limit` came every 2 s. Its source was sound. A proxy added 600 ms to each request with `eth_simulateV1`. Nothing was lost or wrong.

| Run | Over 2 s to be signed | Slowest |
|---|---|---|
| Both endpoints slow | 13 of 20 | 28 s |
| One of two slow | 8 of 20 | 12.7 s |
| Both slow, before bug 432's fix | 0 | 0.3 s |

**Cause,** by reading. [Bug 432's fix](bug-432-a-price-too-old-for-the-next-block.md) added a run of the update call to the check, which then outlives `max_check_age`. Each lane left the run out only after 10 s of misses, and tried it again 10 s later.

**Fix.** The run is now [an `eth_call` with a block override](bug-441-prices-without-simulations.md#the-fix), so such orders need no `eth_simulateV1`. Where they still do, it has its own request, and the rest of the check does not wait for it.

| Both endpoints slow | Over 2 s to be signed | Slowest |
|---|---|---|
| Before | 14 of 20 | 27 s |
| After | 0 | 0.3 s |
| After, with the override ignored | 5 of 20 | 12 s |

`TestEitherWayRunsACallAtALaterTime` has a method that never answers, and failed first. It replaces this bug's test in the lane, which no longer decides when to leave a run out.

## Version 8

The last row was left: an endpoint counted as unable only after 10 s of late runs. One second was tried, and lost orders, as bug 441's page tells.
[The override is now required](bug-441-prices-without-simulations.md#version-8-require-the-override), so this run never uses `eth_simulateV1`, as `TestACallAtALaterTimeNeedsNoSimulation` shows.
The orders of that last row are not made quick. They wait until the endpoint is replaced, under a warning that says so.
