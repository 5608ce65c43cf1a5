# One member's trouble stays its own

**The problem.** In `R9` the price rebounds twice, a rival takes a tenth of the positions, and traders cancel and revise at the peak. With gas limits given, it took 1.16 calls an order, where the calm `R2` takes 0.2. A log of the leader's batches showed why: late in the cascade, 19 batches held 202 carriers. Each member that had failed behind another rode alone from then on.

Figures are single runs of `R9` on Base with seed 3182555448, on four cores of a busy machine, unless they say otherwise.

## A member that fails behind others

Its failure says nothing, since a member ahead may be the cause. It needs a check in which nothing has run before it.

| Option | Calls | Verdict |
|---|---|---|
| It rides alone. | A whole check for each | That was the rule: 1.16 calls an order, and a p99 of 13.7 and 14.7 s. |
| Such members share a run in which each is undone, by a false postcondition. One that passes rides alone. | A check for each group, and one more for each that passes | Not built. It is a second kind of check, and its pass cannot be signed. |
| They share a carrier of their own. | A check for each group | Not built. Most batches have a few, so that doubles the checks. |
| **They stand at the head of the next ordinary carrier.** | None | Chosen: 0.64 calls, and 14.3 s. |

A member that fails changes no state, so each at the head is checked as if it stood first, by the rule that the check already had. One that passes there is signed there, and those behind it pass or fail in its company as any member does. So the check itself did not change.

If one at the head does run, the others behind it may fail in company again. The most often failed stand first, and after three such checks an order rides alone. Orders that all exclude each other therefore take two rounds more than they did.
Members with other feeds never follow one at the head, since its update is made even if it fails.

## A cancellation

A carrier that got its no-op for another member's sake already cost no try. But two such losses sent an order alone. Now they only halve its company, each time. Two carriers that stuck still send it alone, since those do cost tries.

## A stop's place

A stop goes back to rest after a rebound, a skip or a lost carrier, and then fired as a new arrival, behind all that had not been checked yet. The leader now remembers its place for one to two minutes. A stop that went to rest for a failure of its own gets a new one.
Keeping `DueAt` in the ledger would outlast an election, but would change a format for a matter of fairness alone. This changes no figure of `R9`, whose stops all fire together.

## A lane that moves

A lane is also called stuck while one send is late. All its carriers were then sent again through other lanes, even those that only queued behind our own. Now they stay while blocks are taking the lane's slots. Its gain was not measured by itself.
