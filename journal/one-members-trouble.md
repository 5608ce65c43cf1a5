# One member's trouble stays its own

**The problem.** In `R9` the price rebounds twice, a rival takes a tenth of the positions, and traders cancel and revise at the peak. With gas limits given, it took 1.16 calls an order, where the calm `R2` takes 0.2. A log of the leader's batches showed why: late in the cascade, 19 batches held 202 carriers. Each member that had failed behind another rode alone from then on.

Figures are single runs of `R9` on Base with seed 3182555448, on four cores of a busy machine, unless they say otherwise.

## A member that fails behind others

Its failure says nothing, since a member ahead may be the cause. It needs a check in which nothing has run before it. For a false condition, [its run alone is now that check](gas-of-a-check.md).

| Option | Calls | Verdict |
|---|---|---|
| It rides alone. | A whole check for each | That was the rule: 1.16 calls an order, and a p99 of 13.7 and 14.7 s. |
| Such members share a run in which each is undone, by a false postcondition. One that passes rides alone. | A check for each group, and one more for each that passes | Not built. It is a second kind of check, and its pass cannot be signed. |
| They share a carrier of their own. | A check for each group | Not built. Most batches have a few, so that doubles the checks. |
| **They stand at the head of the next ordinary carrier.** | None | Chosen: 0.64 calls, and 14.3 s. |

A member that fails changes no state, so each at the head is checked as if it stood first, by the rule that the check already had. One that passes there is signed there, and those behind it pass or fail in its company as any member does. So the check itself did not change.

If one at the head does run, the others behind it may fail in company again. The most often failed stand first, and after three such checks an order rides alone. Orders that all exclude each other therefore take two rounds more than they did.
Members with other feeds never follow one at the head, since its update is made even if it fails.

## A rebound

While the price was back above the stops, a quarter of the lanes checked queued stops as fast as they could, only to read the same prices. That was 0.11 calls an order. These runs are without gas limits, under the second guard and [the gas window](pacing-carriers.md).

| Option | Stops checked in the first rebound | p99 | Calls an order |
|---|---|---|---|
| Each has its own check. | 2,780 | 13.7 s | 0.61 |
| A false trigger that two endpoints agree on also sends back each queued stop that needs as large a move of the same value. | 2,090 | 14.1 s | 0.55 |
| And failing orders then wait for the next block, or 250 ms. A carrier's two runs had become one call by then, which saves about 0.1 by itself. | 1,590 | 14.0 s | 0.43 |

It saved less than I expected, since a carrier is filled from one market, and so reads few prices. It may cost time: a stop that rests needs the follower to fire it again, while one that stayed queued is checked on the very block of the fall. It gains most where checks are scarce. In a scripted case with one key, a stop whose trigger still held stood behind 1,500 whose triggers did not. It confirmed after 3 simulations, and before after 316.

The verdict does not carry the value, so the rule goes by the failed stop's threshold. Nothing is inferred from a view that reverts, from fetched bytes, or behind a member that ran. Plain stops were still checked one by one, until [bug 770](bug-770-where-a-quota-went.md).

| Not chosen | Why |
|---|---|
| Have the follower go on reading the triggers of queued stops | It would read through every cascade, to serve the few that rebound. |
| Believe a false trigger behind another member | That member may have moved the price, which is [bug 251](bug-251-stops-in-company.md). |

## A cancellation

A carrier that got its no-op for another member's sake already cost no try. But two such losses sent an order alone. Now they only halve its company, each time. Two carriers that stuck still send it alone, since those do cost tries.

## A stop's place

A stop goes back to rest after a rebound, a skip or a lost carrier, and then fired as a new arrival, behind all that had not been checked yet. The leader now remembers its place for one to two minutes. A stop that went to rest for a failure of its own gets a new one.
Keeping `DueAt` in the ledger would outlast an election, but would change a format for a matter of fairness alone. This changes no figure of `R9`, whose stops all fire together.

## A lane that moves

A lane is also called stuck while one send is late. All its carriers were then sent again through other lanes, even those that only queued behind our own. Now they stay while blocks are taking the lane's slots. Its gain was not measured by itself.

## Where `R9` stands

With no gas limits and every default, single runs on four cores of a busy machine. None lost an order, and every audit passed. The target is 20% or a block over the floor, at 0.5 calls.

| Chain | Seed | p99 | Floor | Calls an order | The release |
|---|---|---|---|---|---|
| Base | 3182555448 | 14.0 s | 12.5 s | 0.43 | 75.2 s and 6.9 |
| Base | 41 | 14.3 s | 12.5 s | 0.46 | |
| Base | 2727087124 | **15.3 s** | 12.5 s | 0.50 | 71.2 s and 6.5 |
| Arbitrum | 918871146 | 19.3 s | 17.5 s | 0.35 | 62.5 s and 6.1 |
| Ethereum | 3182555448 | 132 s | 120.5 s | **2.0** | 132 s and 23.7 |

The first row is of an earlier build. On Base, the first check after each fall is signed about 0.4 s after its block, and the gas window then needs two rounds to open. The run that misses bumped 7,496 members' fees, where the first bumped 305. That, and Ethereum's calls, were not traced.
