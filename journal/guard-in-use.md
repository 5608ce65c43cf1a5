# The guard in use: stuck lanes, published contracts and operations

**Problem.** The guard's saving had been priced without Kestrel, and Kestrel measured only on a venue of our own. A stuck lane had been timed only by a tester's script. No runbook said how to replace a guard or recover with one.

## R6: a stuck lane, and a bracket

The clock starts when the chain gets an order's stuck carrier, and each figure is the slowest order's. Every audit was clean, and the guard skipped each stuck member when its carrier was mined at last.
On Ethereum the lane sticks for five blocks. After only 30 s, a late order would land through the stuck lane and look timely.

| Chain | Until the lane's orders trade | Until a stop is armed |
|---|---|---|
| Base, three runs at 11d54235 on 32 cores | 1.27, 1.33, 1.30 s | **587, 567**, 310 ms |
| Arbitrum, the same | 1.26, 1.22, 1.12 s | **606**, 360, **607** ms |
| Ethereum before 323db6c1, three runs of a small cluster on four busy cores | **4 blocks** in each: 38 to 40 s | Within a block |
| Ethereum with it | 3 blocks in each: 26 to 31 s | Within a block |

**Why Ethereum was a block late.** We first suspected the store's rule of two blocks. A trace of the lane showed otherwise. A call's first block nearly always takes earlier calls of ours, so it counts as a queue.
When the next block showed that it was none, the no-op's clock got that block back, but the test for a stuck lane did not. Now it does, for carriers only. A plain order cannot leave, so it would gain nothing.
The risk is a second carrier for orders that were only queued. R2 on Base shows none: 167,100 to 167,200 gas an order in three runs, against [167,000 before](guard-figures.md).
The two builds ran in pairs only on four busy cores. Two pairs on Ethereum were no worse, and two on Base were equal. In a third on Base, beside eight other clusters, the new build took 200,000 gas against 170,000. That was not traced.

**Arming misses its two blocks** in four of six runs on the fast chains, by one block. The cause is the providers' tail, one request in 200 that takes 600 ms. With that turned off, the same build gave 309 to 311 ms on Base and 361 to 362 ms on Arbitrum.
Asking for every block twice might hide it, at twice the largest standing cost in the quotas. That was not built. In some runs a stop took 9 to 11 blocks to trade on Base, with or without the tail. That is not traced.

**Waiting for company on Ethereum** had [not been measured](carriers.md#waiting-for-company). Under R6's load it gave 227,000 and 226,000 gas an order, and 4.5 and 4.0 calls. With no wait, the same seeds gave 276,000 and 273,000 gas, and 6.4 and 6.1 calls.

## R7: published contracts

Three runs on each node at ac85a126, side by side on 32 cores, with 1,000 orders and blocks of 30M gas. Three more of guarded Aave at 11d54235 had the same gas and blocks.

| | Plain gas | Guarded gas | Ratio | Plain blocks | Guarded blocks |
|---|---|---|---|---|---|
| Aave V3, anvil | 315,850 | 152,390 | 0.483 | 12, 12, 12 | 6, 6, 6 |
| Aave V3, go-ethereum | 315,850 | 152,390 | 0.483 | 13, 12, 12 | 6, 6, 6 |
| 20 Uniswap pools, anvil | 111,400 | 55,500 | 0.500 | 5, 5, 5 | 2, **5**, 3 |
| 20 pools, go-ethereum | 111,000 | 55,100 | 0.497 | 6, 6, 6 | 2, 2, 2 |

The margin is thin. Plain gas includes a mark's 4,300, without which Aave's ratio is 0.489. On four overloaded cores the cascade went in 63 carriers in place of 41, and the ratio was 0.497.
Two things are not traced: the last few swaps of the run that took five blocks, and why plain swaps fill only 70% of go-ethereum's blocks.

The guard adds 5,382 gas to each of 40 calls, with its share of a new slot of tickets. A condition adds 1,924 beyond its view. So it meets its 6,000 only if a condition's bytes and comparison count as the condition's.
A multicall as the yardstick would have hidden its own cost, so the calls go to a contract without storage, and are compared with themselves sent alone.

The simulator has 20 pools too, within 5% of Uniswap's gas alone and in batches of 10 and 40. Under R2's conditions on Base they gave a p99 of 4.6, 4.6 and 4.4 s against the ideal's 6.0, at 0.64 of its gas and 1.18 times a bare batch's.

## Operations

Two shards shared one guard through a restore and a rollback, also under load with held lanes and changing routes. A guard was replaced after a backup, and the cluster then restored with the older file. A guard left the file with carriers in the pool.
None of these lost or doubled an order, and the ledger needed no change. The tools did:

| Found | Now |
|---|---|
| The commands could address only the configured guard, so a new one could not be prepared, nor an old one emptied. | `--at` |
| A refused call showed as "JSON-RPC error 3". | It gives the contract's reason. |
| An owner's call went to the first endpoint only, and to whatever the address held. | It takes the first that answers, and verifies the code. |
| A guard without code also raised the warning meant for allow entries, which outlasted its replacement. | Only its lanes report it. |

After a recovery, a lost carrier's hash still finds no order. Its members are found by their keys.

C5 with a guard found a closed try whose time was that of its order's inclusion, not of finality. It is mended in d9528062.
Guarded audits of 100,000 orders take about six minutes, since a lane's journal lists only a carrier's keys, and each order is then read by itself. [The cause proved to be another](interface-figures.md#what-was-fixed).

## An independent test

An independent tester, a model, followed each runbook on two shards under load, and also removed every keeper. All 1,356 orders traded once. So did 220 across a restore whose lost history had replaced the guard.
`kestrel guard verify` offered to list a stolen key again while it was still in the file, so the manual now says to retire that key.

Eight runs looked for needless second carriers, on the models of Ethereum, Base and BSC, with blocks that were full at times. None of 39,940 batched orders had a second try, nor any of 19,111 that rode alone.
