# A venue's word that it reverts without gas

**The problem.** A member without a `gas_limit` runs four times on each of two endpoints, and [the providers' gas](provider-gas.md) sets a cascade's pace. Three of those runs only guard against a venue that hides a lack of gas: bugs [594](bug-594-parts-of-shared-work.md), [732](bug-732-a-run-alone-that-fails.md), [733](bug-733-a-limit-never-tried-alone.md) and [734](bug-734-cheaper-and-dearer-at-once.md). An exchange knows whether its own function does.

**The choice.** An allow entry may say `reverts_without_gas = true`. A limit that is too low then shows as a revert, and a revert behind other members already costs no try and no `max_fee`. So one run in company is such a member's whole check.
It is off by default, since a false word gives an untrue `confirmed`, and nothing can verify it.

| Who | Check | Why |
|---|---|---|
| The head of a carrier | The whole trial | Its revert counts, and the leader learns the function's limit from it. By arithmetic that is 5% of a carrier's check. |
| A declared member behind it | One run | |
| One whose call or postcondition failed in that run | The whole trial, at the head, and after a revert only [once those ahead are mined](bug-817-made-dearer-by-one-ahead.md) | The limit may be the cause, even if nobody ran ahead. A false trigger or precondition cannot come from it, and counts as ever. |
| One with a tight `max_fee` | The whole trial | Only that finds the least limit. |
| An undeclared member of the same carrier | The whole trial | The run with all the gas ends at the last such member. |

**The leader decides,** and says so in each item. Only it knows whether an order has failed before. A lane that went by its own file would spare a member again at the second place, behind another that had failed, until it rode alone.
So most nodes' files decide, as for `batched`. A file without the key has the digest that it had, and old builds refuse the key.

**Two traps, found by reading.**

- Those ahead may be left out after the check, which makes a spared member the head. Its limit therefore has a margin on twice its use, and its updates' gas. That is the usual raise, with its use in company standing for its use alone.
- The leader learnt a function's limit from every signed member. Spared ones only repeat what they were given, so one whale's limit would have been handed on for ever, while each head asked for a lower one and displaced its carrier. They now teach nothing.

| Other design | Verdict |
|---|---|
| Tell a lack of gas from the gas that a revert used | Not built. A venue that looks at its gas first reverts cheaply. |
| Spare the head too | Not built. Its revert on chain would count, and nobody would learn a limit. |
| The entry's `gas_limit`, which exists | It also takes one run. But someone must know the number, and an order that needs more fails. |

## Tests

`TestEveryDeclaredMemberTradesOrTrulyFails` mixes declared and undeclared members on the guard's bytecode. In 400 seeds 2,611 traded, 387 doomed ones failed, and 44 ran out of gas on chain and traded later.
With a spared member's revert taken as its own, that test fails, and so does the simulation's `TestADeclaredStopThatNeedsMoreThanTheFirstLimitIsNeverBlamed`.

## What it gains

These are all the runs that were made with `--declared`, in milliseconds. The seeds and the figures without it are [those of an idle machine](cascade-figures.md#with-each-members-whole-trial-alone). These had four cores, or eight where marked †, with a load average of 55 to 115 on 32. A * marks a build that logged every request. Every audit was clean, and no order was lost.

| Case | Without | G | H | I |
|---|---|---|---|---|
| `R2`, Base | 12880 to 13258 | | 10486 | |
| Enforced, Base | 13464 to 15059 | 9651† | 9077 | 9880, but **0.43 calls** |
| Enforced, Arbitrum | 15055 to 15810 | | **16814,** 14053* | 14042 |
| Enforced, Ethereum | 72045 on I | | | **72046,** which is 46 over |
| `R2`, Nitro | 15682 to 16685 | 7943† | **10113,** 7802 | 7904 |
| `R9`, Base | 19442 to 20243 | 14239† | 13278 | 13889 |
| `R4`, Base | 21436 to 25421 | 11669 | 12268†, 11068* | 11277* |
| Its urgent orders | 1364 to 3018 | 1461 | **2029†,** 1155* | 1210* |
| `R4`, Arbitrum | 20291 to 21794 | | 16281* | 16298, 16303* |
| Its urgent orders | 1368 to 1780 | | 1160* | **2401,** 1453* |

On the same busy cores, the enforced cascade on Base took 13833 on H without the word. `R7` on Aave took 46.1 s in one run, with a target of 46.6, and missed on its **0.53 calls**.
The slow run on Arbitrum had 780 verdicts of endpoints that did not answer in time. I suspect the machine's load there and on Nitro, since the same seeds then met their targets, but did not show it.

**The providers' gas no longer binds.** In traces of Nitro no lane waited for the window on gas, and Kestrel's orders had nine tenths of the blocks. Ethereum gains nothing, since its blocks were always the limit.

## What is left: urgent orders at the faults

Two of seven runs of `R4` missed 1.5 s. Two others, which met it, were read request by request. In both, a new leader handed out its first urgent order about 0.7 s after the reorg.

- **About 0.3 s went on an observation of the old branch.** The new follower had begun it just before the fork was pushed, and waited for the far provider's receipts before it could begin another. Ending an observation whose head is orphaned would save most of that. It is not built.
- The read back through the fork took 0.3 to 0.4 s. In one run the nearer sound provider failed 33 of 48 requests for receipts, in a second in which it was also asked for 297 nonces.

So [some runs still miss](faults-at-the-peak.md#the-floor), and not for gas.
