# Larger plain batches behind quotas

**The problem.** `R1` on Base took 196 s, where its limit is 128. A trace of each request showed 94% of the quotas in use, so the time is in the 470 units that an order takes.

## Stops that share a trigger

A batch reads each condition once, but five stops in order of age hardly ever share a price. Carriers already [gather a market's orders](carriers.md), and plain stops now do so behind a quota.
Conditions fell from 102 units an order to 68, and 4,000 stops from 71.4 s to 66.4, in one run each on a shared, busy machine.
