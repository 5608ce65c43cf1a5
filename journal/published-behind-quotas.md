# Aave behind quotas

[Cases R1 and R3](real-conditions.md) had run only on the simulator, with a venue of our own. Kestrel and the simulator could share a wrong idea of how a node answers, or of what a real contract costs to read.
So an independent tester, a model, ran both on Aave V3's published bytecode, on go-ethereum and on anvil.

**In all 22 runs, each crossed order traded once and no other was signed.** Orders with a `gas_limit` filled the blocks. Those without one did not, and took about four times the calls.

## The method

`test/published/run -bench 'R[13]' -orders 600` uses R7's rig: three stores, three executors, four local keys, and blocks of 30M gas every 2 s. No quota is configured, so Kestrel learns them.
Three proxies stand in front of the one node. They take their distances, tails, weights and quotas from the simulator's ordinary providers. The simulator's own limiter is part of its endpoints, and could not be put in front of another node.

- **R1:** 600 liquidations rest on one price. Their preconditions are that price and the loan's health.
- **R3:** 3,000 rest on their own loan's health. The healthiest has a coin to itself, whose fall takes it across, so only a sweep can find it. Then the other coin falls, and crosses about a tenth.

Which loans cross is worked out from their debts. Aave's logs alone would be a weak witness: it reverts a second liquidation of these loans, or one of a healthy loan, and logs nothing. So the run also counts every mined call to the pool.

The node, the proxies and the cluster shared four cores of a busy machine. So this page gives counts, and no waits.

## The counts

These are two runs of each on 7ae56ab1 or 6fa06b9c, which differ only in top-ups, with the seeds 3197654559 and 116313791. Calls are all those from the move until its last order ended.

| R1 | anvil | go-ethereum | Target at full size |
|---|---|---|---|
| Direct: calls an order | 6.5, 6.4 | **8.2, 7.04** | 7 |
| Direct: calls refused | 0, 0 | 55, 59 | |
| Views: calls an order | **4.2, 4.1** | **4.4, 4.2** | 3.3 |
| Views: calls refused | 0, 0 | 0, 0 | |

In every run all were due before the next block, and traded in seven blocks. The first was 67% full, and the next five 98%.

With views, one run's 4.3 calls were 2.3 `eth_call`s, one send, 0.8 reads of a block, and 0.15 others. Polling for blocks costs the same however few orders there are, and this chain takes only 50 a second. That is most of the miss.

| R3 | anvil | go-ethereum |
|---|---|---|
| Share of the quotas at rest | 4.8%, 4.8% | 5.0%, 4.9% |
| Blocks until the drifting loan is due; until it has traded | 1, 1; 2, 1 | 1, 1; 1, 1 |
| Loans that the move crossed | 303, 287 | 303, 287 |
| Blocks until all are due; until all have traded | 1, 1; 4, 4 | 1, 1; 4, 4 |
| Calls an order, sweeps included | 7.8, 7.6 | 10.3, 11.7 |

One block means before the next was made. The first three blocks after the move were at least 97% full.

## Without a gas limit

My first four runs of R3, on 06c81ec9, gave no `gas_limit`. `-gas-limit 0` repeats them.

| | With a limit | Without |
|---|---|---|
| Loans crossed | 287 to 303 | 290 to 335 |
| Calls an order | 7.6 to 11.7 | 41 to 44 |
| Calls refused | 0 to 141 | 291 to 1,350 |
| Blocks until all have traded | 4 | 7 to 10 |

I first blamed a second cluster on the same cores. But a run alone took 43 calls too. So I logged every request of one on go-ethereum:

- A lone order is checked in two rounds. Each asks every endpoint that takes part for a call, an estimate, and one or two `eth_simulateV1`. In the cascade, a round was four calls an order on each endpoint.
- The first batches held up to 25 orders. The node took up to five times `max_check_age` over them, and they were asked again of other providers, which here are the same node.
- In all, an order took 8.7 estimates and 15.8 simulations.

Three real providers would not share four cores, so this overstates the repeats. How much of it would remain was not measured. An exchange should give a limit for its liquidations. The manual said that one halves the calls, and now says at least.

## Other runs

Six earlier runs of R1, on 06c81ec9, took the same seven blocks. Four of them shared their cores with a second cluster. One of those, direct on go-ethereum, took **12.1** calls an order with 220 refused.
The other direct ones took 6.5 and 6.6, and those with views 4.3 to 4.9. I did not trace why go-ethereum costs more calls than anvil.

## Not shown

The providers never disagree or lag, since they share a node. They have no WebSocket, and no limit on gas a second but the node's own speed. Nothing fails, and no order is guarded. A book of 3,000 says little about the share of the quotas at 40,000.

## R7 on the release's code

These are three runs of `test/published/run -bench 'R7/./(aave|guard)'` on 80b9bc9d, with 1,000 liquidations and no providers. All passed, and none was run again.

| Seed | Node | Gas an order: plain; guarded | Ratio | Blocks: plain; guarded | Carriers | The guard's gas for a member |
|---|---|---|---|---|---|---|
| 2647225542 | anvil | 315,850; 150,925 | 0.478 | 12; 6 | 34 | 5,331 |
| 2647225542 | go-ethereum | 315,821; 150,714 | 0.477 | 12; 6 | 33 | 5,355 |
| 2429496102 | anvil | 315,833; 150,923 | 0.478 | 12; 6 | 34 | 5,355 |
| 2429496102 | go-ethereum | 315,833; 150,903 | 0.478 | 12; 6 | 34 | 5,331 |
| 1430560550 | anvil | 315,850; 150,714 | 0.477 | 12; 6 | 33 | 5,355 |
| 1430560550 | go-ethereum | 315,833; 150,714 | 0.477 | 12; 6 | 33 | 5,343 |

Each meets the targets of half the gas, half the blocks and one, and 6,000 gas a member. A condition adds 1,105, so a member with one costs up to 6,460, which is over that.
