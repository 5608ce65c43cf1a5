# A cascade that is bound by its providers' gas

**The problem.** [Bug 594's fix](bug-594-parts-of-shared-work.md) runs each member alone again. That took `R2` on Base from 11.3 s to 15.0. Three providers run 1,500M gas a second, and its blocks take 1,100 orders.

All figures are single runs on four cores, with a load average of 40 to 170 on 32. The simulated chain's EVM ran on those cores, and is part of each check's time. A log of each provider's calls showed their gas and their queues.

## What each change gained

Each row adds to the last. The seed is 1709442861.

| Step | `R2` | Enforced | What the log showed |
|---|---|---|---|
| Runs alone, in the frames as they were | 31 s | 39 s | The ample run came last, and lacked gas. All runs then went apart for a minute. |
| They fill calls by their likely gas, and what is left is asked again | 15.0, 14.8 | 15.2 | About 690,000 gas a member. The providers were 85% busy, and a fifth of that was in vain. |
| Storage is warmed | 12.5 | 13.6 | 570,000. One carrier in two or three was also given to the third endpoint. |
| A third is asked only if the first answered in 125 ms | | 12.2 | Queues of 200 ms at one provider, beside an idle one |
| The leader deals carriers in turn, to the far provider too | | 10.2 | Each provider ran 90 to 100% of its gas. 2% of orders were checked twice. |
| A first window of 110M, for 64M | 11.7, and 13.1 without | 10.7 both ways | On another seed, `R2` took 11.4 both ways. 96M is kept, since 110M makes a slow provider late. |

**Warming.** A run alone took 365,000 gas, and a place in a carrier 161,000. So one run ahead of them reads the first member's views, makes no call of a venue, and is not reverted. It can spare a later run no more than it takes, so its gas is added to each.
This gain is partly the model's, which times a call by its gas: a real node has cached those reads anyway. On any node it fits more runs under the cap of 50M.

**Dealing.** A hash of the carrier had chosen its endpoints. That is even over a minute, but a carrier's check is up to 75 ms of a provider's time, and three in a row made one late. Sixteen executors cannot see each other's choices, and the leader can count for them.

| Tried | Result |
|---|---|
| Runs alone without their conditions | No gain with enforced ones. By arithmetic it is 5% otherwise, but the raise could no longer be exact. |
| A window that aims at four tenths of the time to spare, for half | 11.6 and 14.5 s |
| An access list that warms what the calls write | Not built. It is about 8%, for an optional method and a cache. |

**Two faults that I found by reading.** A shared call asks for 50M gas, which a modest key cannot pay for at the market's price. Its sender is now lent that by an override. And one late check halved the shared call, whose parts take more gas, just when the provider was overloaded. Silence now halves it only if none was served for a minute.

## The ends of blocks

A carrier's limit was about 2M over its use, where I had believed 1.2M. It counted each member's bytes at their bound and as non-zero, and the last member's use beside its limit. Removing both saves about 450,000. Arbitrum took 16.6 s for 16.8, with a target of 16.8, and 16.8 s on another seed.
Its best blocks now hold 30.5M of 32M, and the mean is about 29.3M. So the last member's limit costs 4.7%, and the lack of a small carrier at the right moment 3.7%.

| Tried | Result |
|---|---|
| Sizes of 1.75, 0.9, 1.75 and 0.35, or six down to a quarter | Arbitrum took 17.0 and 16.8 s, for 16.8. Each further carrier costs 200,000 gas. |
| Three tenths of a slow block signed ahead, for a sixteenth | Ethereum took 60, 84 and 84 s either way, with more calls on two seeds of three. |

On Ethereum a cascade has about 40 carriers, and most calls are made whatever the load. A fifth went to each lane's reading of the guard, once a minute. A sound guard is now only probed, which should save half of those.

## What is missed

**These figures are from before [bug 733's fix](bug-733-a-limit-never-tried-alone.md),** which made a check 43% dearer again. In single runs, `R2` on Base then took **13.7 and 13.9 s** at 0.25 calls an order, **14.2 s** enforced, and **16.8 s** on Arbitrum, which misses by 26 ms. The other cases were not run again. [Later savings](gas-of-a-check.md) have a page of their own.

| Case | Before the fix | Now | Target |
|---|---|---|---|
| `R2` on Base | 11.3 s | 11.4 to 11.7 s, and **11.9 and 12.3 s** | 11.6 to 11.8 s |
| Enforced | 9.9 s, 0.29 calls | **10.2 to 11.4 s, 0.30 to 0.38,** and up to 13.2 s | 9.9 s, 0.3 |
| `R2` on Nitro | 7.7 s | **11.4 s.** The providers' gas alone takes 8.6 s. | 8.5 s |
| `R2` on Ethereum | 72, 84 and 84 s | 60, 84 and 84 s | Met |
| `R4` on Base, other orders | 12.1 s | **15.0 s** | `R2` and 2 s |
| `R7` on Aave | 48.1 s, 0.56 calls | **48.0 s, 0.58** | 46.6 s, 0.5 |

The slower runs had a simulated provider that was short of CPU. With a load average of 135, it took 80 to 200 ms over a call, and `R2` and `R9` took 23 s. **Base now needs nearly all of three providers' gas, where it had needed half.**

**`R4` cannot be met with this check.** It loses a provider, and the other two must then both run every check: 500M a second is 880 orders. It would take 455,000 gas a member, and the two runs of the trial are 320,000.
A fourth provider or a `gas_limit` avoids that. So might [a guard that compares gas exactly](bug-594-parts-of-shared-work.md#options).

`R7` needs 0.8% more in its first 23 blocks. They are 85% full, with three lanes to offer the miner a carrier.
