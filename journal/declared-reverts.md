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

**Tests.** `TestEveryDeclaredMemberTradesOrTrulyFails` mixes declared and undeclared members on the guard's bytecode. In 400 seeds 2,611 traded, 387 doomed ones failed, and 44 ran out of gas on chain and traded later.
With a spared member's revert taken as its own, that test fails, and so does the simulation's `TestADeclaredStopThatNeedsMoreThanTheFirstLimitIsNeverBlamed`.
