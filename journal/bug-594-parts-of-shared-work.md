# Bug 594: what those ahead used is no bound on the work that they leave

**Closed, at a cost in speed.** It was what remained of [bug 592](bug-592-work-left-by-a-success.md), and came with [the second guard](second-guard.md), which this fix deletes. No release had it.

**How it showed.** Four members each accrue one market, for 400,000 gas. A fifth needs all four, and finds them done in its check. On chain the venue hides a revert of each of the four, which undoes their work. The fifth then needs 1,600,000, runs dry, and is confirmed with no trade, since the venue hides that too.

**Cause.** The second guard stood in for version 7's runs alone by an inference: a member can inherit no more work than those ahead have left unspent. That is false in two ways.

- The guard cannot see a hidden revert, so it takes undone work for done. That is the case above.
- **A cheap call can make a dear one needless,** as a deposit spares the next trade a long search. If it is merely skipped, the next member meets 1,400,000 gas of work with a raise of 50,000. No sum of uses covers that, with or without hidden reverts.

## The test came first

`TestNoMemberSucceedsWithoutItsTradeWhateverThoseAheadDoOnChain` had two markets, and members that each used one. It now has four, and members that need several, waive one cheaply, want spare gas after their work, or look at their gas first and then spend what a trade does. In half of its states a whole leading run of members has its reverts hidden.

## Options

The failures are of 200 seeds with eight states each, where no venue wants spare gas, so that a run alone saves every member. Times are `R2` on Base, default and enforced, in single runs on four cores of a very busy machine.

| Design | States with no trade | p99, s | Gas an order | Verdict |
|---|---|---|---|---|
| The second guard | 14 | 11.3, 10.0 | 161,200 | The bug |
| It also undoes, in a frame, a member that is far dearer behind others (da353f8d) | 8 | 11.9, 10.0 | 163,300 | Built, and lost. A venue that looks at its gas first is no dearer when it declines. |
| **Each member runs alone, in frames of its carrier's one call** | 0 | 15.0, 15.2 at first, and [then](provider-gas.md) about 11.6, and 10.2 to 11.4 | 161,200 | Kept. With spare gas wanted too, it passes 400 seeds. |
| Runs in groups of four, whose sum bounds each | | | | Not built. It takes a third less gas, and misses the cheap call. |
| Runs alone on one endpoint | | | | Not built. One endpoint's word would choose a limit. |
| The guard undoes a member unless it uses exactly its simulated gas, and only such members then run alone | | | | Not built. It is as sound as the trial, and would keep the old speed on the benchmark's venue, whose gas never varies. On one whose gas does, it would undo the first blocks of a cascade. |

I expected the frame on chain to close the family. It halved it.

## What is signed

Bugs [733](bug-733-a-limit-never-tried-alone.md) and [734](bug-734-cheaper-and-dearer-at-once.md) have since added a second run alone, and changed this raise.

The limit that passes its trial in company is raised by what the member used more alone, and by its updates' use. It is at least the usual margin on the run alone. So the member keeps its spare gas too, which version 7 did not give it, and dear shared work costs no second check.

The leader learns a function's limit from what was signed, so a raise would have grown with each carrier. `Member.Raise` therefore says which part it is. The ledger keeps that only from version 8. Until then the estimate covers the run alone, as in version 7.

**That made the raise on chain needless,** with bug 592's two rules, the seating by `max_fee` and the raise in an order's overhead. What was left of the second guard was the first with another selector: 5,676 gas of code for a member with two conditions, against 5,579.
A path in assembly for simple members took 3,794 (a3686788). That is 1.1% of `R2`'s gas, for a second contract that holds funds and a step in the upgrade. So there is one guard again, with the release's code. Its opener keeps [bug 518](bug-518-a-foreign-log.md) closed.

## What it costs

A check takes 570,000 gas a member on each of two endpoints, for 320,000. [The figures](provider-gas.md) have the targets that this misses.
Where runs cannot share a call, each run alone is a call, as in version 7. That is with no state overrides, under a cap of 25M, and from Glamsterdam on, where a larger call would hide what storage costs.

**Not covered, as in version 7:** work that one member makes and another clears in the check, where only the first then runs. That is [bug 751](bug-751-other-mixes-of-members.md).

The scripts of bugs 28, 34 and 222 to 224 pass, unchanged.
