# A no-op ends a try, and not its order

## The problem

A nonce must be used within 60 s, and a trouble may last longer. While a key had [one slot for ever](one-slot-per-key.md), every no-op ended an order. So a sound order could end through
a precondition that was false for a few seconds, a fee spike, another lane, or builders that passed it over by chance: bugs [32](bug-32-time-without-a-chance.md), [33](bug-33-no-trial-of-its-own.md),
[41](bug-41-signed-stop-gone.md), [43](bug-43-held-by-another-order.md), [77](bug-77-chance-and-sequencers.md) and [87](bug-87-model-chain-runs.md).
Each fix gathered more evidence before a no-op, and none could gather enough.

## Options

| Option | Verdict |
|---|---|
| Wait longer | No length is enough, and a longer one breaks the 60 s. |
| [Successors](rearm.md) by default | A client that places a failed order again, as the manual allows, would trade twice. |
| **The same key again, once the no-op is final** | Chosen. It was built and rejected in bug 41 for its price, which is below. |
| The same key again, once the no-op is mined | The model check runs two tries after one ordinary reorg (`EARLY_TRY`). |

On real processes, 50 stops were signed and dropped by the nodes, and their precondition was false for 13 s:

| | Confirmed | No-ops | Calls mined |
|---|---|---|---|
| Version 5 | 0 | 50 | 0 |
| With tries, before any other change to the lanes | 50, all 3.3 s after the precondition came back | 50 | 50 |

## The price

- **A reorg of a final block can run two tries,** and so can two endpoints that are wrong alike, or an executor that lies. All are outside the fault model, and each could already run an order and its successor. `once` keeps the old promise.
- A call that no miner takes buys four no-ops where it bought one. I took three further tries as the default: a stop may live for months and meet several troubles, and each no-op holds a lane for 25 s.
- The next try waits for finality. Nothing else costs gas, calls or time, and an order with one try is stored with six more bytes.

## What the ledger keeps

The current try stays in the order's own fields, which 47 files read, and void ones move to a list. A try names its slot and its revision, and not its call, which may be 128 KB.

A lane still needs something in a void slot, since a final block's reorg reopens it. I weighed a separate record under a derived key. But the first try's success would then be told under a key that the client never sent.
So `Order.InSlot` makes a failed stand-in, on which the rules for undone ends work unchanged, and `putVoid` folds its changes back. If that try runs, it changes places with the current one.

| Detail | Why |
|---|---|
| A cancellation, a deadline or a lost `oco` set replaces the reason for a no-op. | Version 4 kept the first reason and added `Disarmed`. Now one field says both whether the order may try again and whether its call may outbid its no-op. The model signs a cancelled order without this (`FIRST_REASON`). |
| A try that was signed before version 6 gets no default `rearm`. | My first plan gave it to every open order. But version 5 records no cancellation that follows the no-op of an order without `rearm`, so that order would have come back. |
| `rearm: 0` is kept apart from leaving it out, and the two still compare equal. | Version 5 saved them alike, and a replay of such an order must not conflict. |
| An outside transaction in the slot still ends the order, unless a lost history signed it. | It may be an operator's own version of the trade. |
| A fence's no-op does not count against `rearm`. | It says nothing about the call. |
| Reverts share one `max_fee`, and no-ops do not count against it. | A nonce must be filled whatever that costs, as before. |
| A void try raises the order's `min_block` to its block. | The ledger then refuses a signature or a failed check from before it, with no new field in any message. |

## A new try alone did not mend bug 43

I expected it to. An order whose precondition needs an earlier call of its tag came back, was checked while that call was still stuck, and failed unsigned.
So its first no-op records the tag's unmined calls that were checked before it, up to 16, and a false check ends it only once those are over. That reuses the wait of an `exclusive` order.
Commit aebc900d is the simpler design, in 36 lines: the leader lets no such check count while any call of the tag is unmined. It misses the time in which that call's own no-op is mined and not final,
which is a whole finality. `TestAnOrderOutlastsTheVoidTryOfACallThatItsCheckNeeds` fails with it.

The second part of that bug, a price that ages behind a stop, now costs both orders a try. If the aged call is mined and reverts, only `retry_reverts` helps.

## Bug 154

`create` raised the last order's number before the change was checked, and an illegal one is only abandoned. The hole would have read as a corrupt disk on every store. It needed another bug first, and was found by a model that read the code.
The number now rises after the check: `TestAnIllegalNewOrderLeavesNoHoleOnDisk`.

## Evidence

The simulation, the audit and the model check hold three new rules: at most one try can take effect, no try of a failed order can, and an order that is owed a try does not fail. The soak's judge has the same rules in its own terms.
On real processes, a checker that an independent tester, a model, had written for version 5 ran 5,764 orders of every kind under stalls, reorgs and kills. They had 187 void tries, and it found no fault.
I first changed it to expect tries in place of successors, the mark's gas, and a position with each cancellation by prefix.
I wrote the ledger's rule before the simulation's, so the latter was seen to fail only by taking the rule out again, in `sabotage.sh` and the model.

| Judge | What changed |
|---|---|
| Simulation and audit | A key may have several slots, if each earlier one was final and void first. A bump may follow a no-op, unless the order was cancelled. The audit holds each void try to every rule for a failed slot. |
| Simulation | A revision that was refused as too late may run, if it was sent again and accepted after a void try. Seed 2572 showed that. |
| Audit | An order may fail as `expired` though its no-op came before its deadline, if some trouble bears that no-op out. |
| Fault scenarios | An order whose nonce was held must now confirm. It used to be excused. |

No line of the ledger could go, since old logs must replay: successors moved to `format5_successors.go`. The audit lost them altogether.

## What an independent tester found

The tester, a model, ran real processes and judged by what clients were told and what the chains did. It found no loss and no double, and these two faults:

| Fault | Cause | Mended by |
|---|---|---|
| An order with `rearm` was stopped as `policy` and cancelled under version 5. After the upgrade it was queued again. | Version 5 set `Disarmed` only where a successor could follow. Tries also follow `policy` and `dependency_failed`. | `barToTry` takes `CancelledBy` as a cancellation: `TestAnOrderThatWasCancelledBeforeTheUpgradeGetsNoOtherTry`. |
| With `retry_reverts` and `max_fee`, a stop waited for fees for ever. | Another try was owed if what was left could pay the last revert, of 29,000 gas. But a signature needs the whole limit, of 154,300, at a price an eighth higher. | The ledger now asks for that: `TestARevertEndsAnOrderWhoseNextTryCouldNotBeSigned`. The price is that a revert in a fee spike can end an order which a later, lower fee would have let go on. |

It tried cancellations, revisions, deadlines, `oco`, `after` and `once` during and between tries, with restarts of every store; webhooks for every state; a fee spike past `max_fee`;
reorgs that mined the first attempt in place of its no-op, or turned a revert into a success; and upgrades from the release under load, with successors and open no-ops.
It did not try real nodes, `append`, model chains or reorgs of final blocks.

Two checkers of version 5 were taught tries from the manual. Each void try is held to every rule for a failed order, and rules for the number and order of tries replace those for successors.
The first then passed five records of about 12,000 to 31,000 orders under mixed faults, and noticed all of 72 planted violations. The second passed three loads of about 6,000 orders. What they had complained of:

| Complaint | Cause | What changed in the checker |
|---|---|---|
| A key was saved that no client sent | It had looked up one of Kestrel's own no-ops by its hash. | Such a key must have no call. |
| An order expired early | Its no-op came before the deadline, which then replaced the reason. | It must end after the deadline, and the early no-op needs a cause that the record shows. |
| Urgent orders were passed by later ones | Checks could pass for under 2 s between two outages of an endpoint. An order without a verdict sleeps up to 1.3 s, as in version 5. | Time in which no check can pass does not count. |
| Two sound calls got no-ops | Nodes dropped every send of their bytes. Both ran on their second tries. | That may cost a try. |
| Orders never ended | The checker's top-up of a lane was lost in a restart of the chain. | It repeats the top-up. |

One harsher load of the second checker, with an upgrade, `after_included` and blocks that mostly took nothing, missed its 75 s for coming to rest. A repeat with more time took 90 s, and ended every order rightly.
The release alone, without `after_included`, was done in time but for one order, and gave up 23 as `unincludable` where this gave up 4. The likely cause is the finality that each further try waits for.

The tester also read the changes to the simulation, the audit, the soak's judge and the fault scenarios. One was looser than the rule needs: the audit let a `sent` order become unsigned with no block between. It now allows that only after a recovery.
The simulation's and the audit's sums for a revert's next try follow the mended rule.

A tester also read that a saved key, sent again with `rearm: 0`, got 200 and kept its three tries. The comparison overlooked that field for the sake of orders from version 5, which dropped it.
It now overlooks it only for those.
