# Cheap triggers

**Problem.** `R3` rests 40,000 triggers that each read their own position. On Base's model that took 106 to 118 calls a second while nothing moved, against a target of 40.

**The floor** of [the sweep's rule](trigger-sweep.md) is 23: a call a block on two endpoints for the near triggers, and 80 calls of 500 in each 6 s. Following the chain adds about 3, and the fingerprint that spares its receipts up to 10.

## What each change gained

Each row adds one change to those above it. These are calls a second at rest with guarded orders, on seeds 3182555448, 2727087124 and 918871146, and eight cores of a quiet machine for each run. **There were 50,000 resting stops, and not the million.** They rest on 200 prices either way.

| Build | `eth_call`s | All calls |
|---|---|---|
| Before | 108, 103, 104 | 111, 118, 109 |
| The canary is inside the lens call | 68, 67, 69 | 71, 83, 72 |
| Each call of the sweep is full | 61, 61, 62 | 65, 82, 67 |
| The two quickest endpoints are asked, and not all three | 50, 48, 47 | 54, 51, 52 |
| One guarded trigger of each function is compared | 34, 34, 35 | 38, 37, 41 |
| One fingerprint answers for three blocks | **28, 28, 28** | **31, 31, 32** |

Three runs of the second seed also read 7 to 9 blocks' receipts a second, where the others read about one. One was of the old build. That was not traced.

| Before, and after | Guarded | Plain |
|---|---|---|
| Calls a second at rest (target 40) | 111, 118, 109 → 31, 31, 32 | 107, 111, 106 → **50, 46, 49** |
| First stop sent, ms (500) | 422, 379, 373 → 402, 367, 342 | 666, 744, 1,764 → **756, 724, 822** |
| Crossed positions due, ms (2,000) | 532, 519, 474 → 484, 505, 420 | 465, 461, 436 → 497, 504, 418 |
| From due to a block, p99, s (1.5) | 2.3, 2.1, 2.9 → 1.2, **1.52, 2.2** | 17.5, 22.1, 19.8 → **19.1, 25.1, 18.4** |

Both builds had the second guard, and every audit passed. The bound on a pair's patience and [bug 633](bug-633-a-first-limit-lapses-at-once.md) came after these runs.

## The changes

**The canary.** Every request with conditions proves that its endpoint [obeys overrides](stated-calls.md), and [answers a known question](endpoint-core.md#calls). A request that is one lens call now has the SHA-256 of the block's hash as its first view, and none of its answers counts without that.
That view does not show the override of funds, nor tell a lie from a lack. So the old canary still goes with the first request, once in 10 s, after any failure, and with every call that runs an update or has other calls beside it.

**Full calls.** Triggers that leave the near set, or miss a read, are out of step with their neighbours. So each pass made a small call for each of six turns. A call is now filled with the triggers of its own turn that are next due, up to half a round early.
Merging the turns' remainders would fill calls too, and a sweep that is behind does so. But it can give a trigger to one endpoint twice running.

**Two endpoints.** A reading was agreed once the two quickest had answered, so the third's answer was paid for and not used. It is now asked if those fail or differ, or are 100 ms later than usual, and at one block in 3 s. So it is still timed, and its lies are still named.

| Option for the near triggers | Calls a second | Verdict |
|---|---|---|
| All three | 15 | As it was |
| **The two quickest** | 10.3 | Kept. Every reading is still agreed, and as soon. |
| One in turn, for guarded orders | 5 | Not built. The mean of 30, 70 and 150 ms is later than the second quickest, and a value that fires needs another round trip. A wrong endpoint would hide every third block. |

**Its cost** is up to 300 ms for a stop, in the block in which one of the two hangs or lies. My first bound was 500 ms. With endpoints 20, 250 and 250 ms away, a hang then made a stop take 1.49 s, where the simulation allows 0.72. Such distant endpoints are now all asked.

**Comparisons.** Thirty-two direct triggers are [read both ways](bug-453-trigger-that-differs-in-the-lens.md) every 4 s. The guard reads conditions as views, so I first dropped that for guarded orders altogether. But an oracle may serve address zero and the guard, and not the lens, and the guard can allow more gas than the lens does.
So one trigger of each function is still compared, and so is any that reverts or runs short of gas in the lens. What is lost is a guarded trigger that differs in the lens with no sign, while its function's first does not.

**The fingerprint.** Blocks were [gathered](cheap-following.md) only on a chain with no triggers. Now the follower reads the triggers at each block, and reports blocks after half a second, or as soon as an order waits for them.
**My first build lost.** It saved 8 calls, and took 0.09 to 0.11 of the quotas in place of 0.04 to 0.06. One block in 3 s is read for others' tips, and the two that had been gathered were read with it, at 500 units each. Gathering now ends a block before that.
By reading, a chain with no triggers has the same waste. A whole second would save one more call, but the leader replaces a follower whose cursor stands still for that long.

## What is left

| Calls a second | Guarded | Plain |
|---|---|---|
| The sweep | 14 | 14 |
| The near triggers | 10 | 10 |
| Comparisons | 0 | 17 |
| The fingerprint, tips and final blocks | 7 | 7 |

That division is by arithmetic. **Plain orders miss the target** by their comparisons, which `view_gas` ends. On one endpoint in turn those would take 8, but a wrong endpoint could then double bug 453's wait, so I did not build it.
Their 700 fired orders land late because each is checked by itself, and not for want of a reading.

Bugs [452](bug-452-swept-trigger-misses-a-move.md) and 453 stay open. The calls that were saved could halve the sweep's period, but that doubles its gas, which is 15% of three providers', and a move of five blocks would still be missed.
