# Bug 442: a slow `eth_simulateV1` holds up orders that have a gas limit

**Found** by an independent tester, a model, on real processes. **Open.** No fix was tried.

On Ethereum's model, an urgent plain order with `append` and `gas_limit` came every 2 s. Its source was sound. A proxy added 600 ms to each request with `eth_simulateV1`. Nothing was lost or wrong.

| Run | Over 2 s to be signed | Slowest |
|---|---|---|
| Both endpoints slow | 13 of 20 | 28 s |
| One of two slow | 8 of 20 | 12.7 s |
| Both slow, before bug 432's fix | 0 | 0.3 s |

**Cause,** by reading. [Bug 432's fix](bug-432-a-price-too-old-for-the-next-block.md) added a run of the update call to the check, which then outlives `max_check_age`. Each lane leaves the run out only after 10 s of misses, and tries it again 10 s later. Any answered run restarts that count (`noteLasting`).

That fix stays: it ended a loss of orders, and this is only a delay.

`TestOpenBug442SlowSimulationsHoldUpNoOrderWithAGasLimit` shows a wait of about 14 s in one lane.
