# Fee limits, expiries and urgent orders in a cascade

**Problem.** Cases C1 to C5 have no `max_fee`, no near expiry and no low ceiling. A script that used only `kestrel dev`, the HTTP API and the simulator's controls added those, and shunned calls,
in about 90 runs on the model chains, from d67e8a6 on. Each run had 900 to 15,000 orders, and beside them a trickle of urgent ones and of other tags. Several runs shared an 8-core
machine, and a figure from real processes is of one run. Figures over markets are from `TestLimitsNearTheMarket` in `internal/lab/sweep`.

## A `max_fee` near the market

An order was signed if its limit covered one full block. But about one in seven misses its first block, and our own flood goes on lifting the fee. The order then blocks its lane until a no-op ends it.
On Ethereum that lost 31 of 900, and another tag's order waited 112 s. On Arbitrum it lost 13, and stopped 8 of 16 lanes for 25 s. Both runs now lose none.

The leader now tells the lanes what price the backlog leads to. These are 48 markets, with five sixths of the orders limited to 1.2 to 5 times the first price. Each cell has no-ops, and
the orders that landed within five minutes.

| The limit must cover | Ethereum, of 72,000 | Base, of 541,392 | Arbitrum, of 541,392 |
|---|---|---|---|
| An eighth more | 775; 49,554 | 556; 476,889 | 1,447; 514,901 |
| Three blocks or 3 s of the backlog | 54; 48,401 | 556; 478,471 | 16; 514,684 |
| That, and half as much tip again | 23; 47,756 | 159; 471,833 | 16; 514,684 |
| That, and twice the tip (kept) | 16; 47,179 | 100; 465,008 | 16; 514,684 |

So it is a trade: more orders wait, and far fewer are destroyed or hold others up. One that waits may still expire. Half as much tip again looked the better trade, but in eight other markets it lost 190 orders on Base, where twice the tip lost none. Two seconds were too few for a surge on Arbitrum:
one market lost 136 orders with that, and 41 with three.

Orders that waited for a price also woke all together. The tip rose for their sake and priced them out again, at every block: 126 stayed unsigned beside blocks that were a third full.
Now only as many wake as move neither the tip nor the base fee past their limit.

**Not mended.** When others lift the fee eightfold in one block, nothing foresees it. On Base, where it falls back slowly, 473 signed orders with a limit got no-ops, because of the 60 s promise.

## Expiries

Orders were signed although they would expire before the next block. In one run on Ethereum, 161 of 2,250 got a no-op, and took places from orders that could have landed. It is now 55, and most of those expired
within a second before their block, which a timestamp cannot resolve.

Serving the earliest expiry first was weighed, and not built. It would land more of a mix of short and long expiries. But a short expiry would then pass older stops, and could make one expire that age would have landed.

## A flood that reaches the ceiling

With the ceiling at 1.6 times the price, a flood lifted the base fee past it, and no urgent order was signed for over four minutes. So the budget now stops short of the ceiling. In 45 markets on Ethereum with a ceiling of twice the price:

| It stops at | Urgent within three blocks, of 160 | All orders within five minutes, of 75,905 | C3 on Base, 90 markets: met; median time |
|---|---|---|---|
| The ceiling | 62 | 56,523 | 100%; 0.99 |
| Seven eighths (kept) | 119 | 49,313 | 98.9%; 1.16 |
| Four fifths | 126 | 44,776 | 88.9%; 1.20 |

That slows every cascade near the ceiling, so it applies only once an urgent order has been seen. In 48 new markets, urgent orders in time went from 33% to 62% on Ethereum, and from 68% to 91% on Arbitrum.
If other users do not leave, the quarter that is always ours still carries the fee over the ceiling. The first run is such a market, and its urgent orders still wait three minutes.

## The lane for urgent orders

| Fault | Change | Result |
|---|---|---|
| One of its calls was shunned. Only a later urgent order could show that, and all were behind it. On Arbitrum their median wait was 29 s. | A later order of a lower priority shows it too. | 0.3 s |
| On Ethereum, the lane still took them for three blocks. | They avoid a lane whose urgent order a block has left out. | By itself, many then missed a block behind normal orders. |
| Those ahead took the urgent tip only after a block had left them out. | In a backlog they take it at once. | The 90th percentile went from 15 to 18 s, to 11 to 17 s. |
| With rising tips, each bump made the shunned call look new, so it stayed for 87 s. | An urgent call's turn counts from its first attempt. | 51 s, in three runs |
| No lane was kept when places ran out before gas did, as with 8 keys a shard. | Places count too. | The longest wait went from 33 to 24 s, across a missed slot. |

## Two wrong reports

- Most cascades ended `degraded`, with an endpoint accused of losing transactions. Every bump went to the other endpoint, and was mined. Now the lane says when it has cause for suspicion.
- A key that could pay for a plain transfer, but for no order, was `healthy`. It is now `unfunded`, and still takes an order that it can afford.

## A no-op ahead of a stranded call

A sweep of the simulation after these changes found an older fault. The 10 s for which nodes may ignore a stranded call's no-op were counted from the last time that the lane had looked at that call,
which could be long before it had a no-op. Its prerequisite's no-op then went out first. They now count from the no-op.
