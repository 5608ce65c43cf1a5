# Bugs 178 to 181: answers about guarded orders

**Problem.** An independent tester, a model, recorded what clients were told while nodes failed under load. Four answers about guarded orders were untrue. None cost or doubled a trade.
The simulation had passed them all, since it judged what ran and when orders ended, and not what was said beside that.

| Bug | What was said | Cause |
|---|---|---|
| 178 | `fee_paid` grew after the `confirmed` event. The order also showed a try as `open`, which could not run. | A try closed only when its own nonce was final. |
| 179 | A `waiting` order refused a revision. Another went from `waiting` to `included`, after an event that read as a void try's. | A failure that waits for an open try was treated as an end. Events did not tell of open tries. |
| 180 | An `exclusive` order with `once` failed as `dependency_failed`, though the one before it confirmed. | The skip `prerequisite_unmet` had that reason. It shows only that a reorg changed the order of two carriers. |
| 181 | An order that had been carried failed as "not signed before its expiry". | The words looked only at the current try. A plain order between tries said the same. |

## The rules

- **A try is open until a final block shows that it cannot run.** A used ticket shows that as well as a used nonce does. So a confirmation closes every other try. One whose own block is not final *lapses*: it shows no outcome, never changes, and its share is its carrier's `unshared_fee`.
- **An unsigned order takes a revision unless it was cancelled,** or a recovery holds it with a failure. The revision drops whatever had stopped the earlier one, and is judged anew against its deadline, its set and its prerequisite.
- **An event counts its order's `open_tries`.** Only after such an event can an order return to an earlier try.
- **A member fails as `dependency_failed` only if the order that its `after` names has failed.** The skip is `unincludable`, as are the others that are the carrier's fault.

## Options

Only the chosen ones were built.

| For | Option | Why not |
|---|---|---|
| 178 | Confirm only when every try's nonce is final | A trade would wait for the stuck lane that it had left, perhaps for ever. |
| 178 | A second event with the new fee | Receivers book an end once. |
| 178 | Give the late share to the carrier's other members | All of them may have ended. |
| 178 | Keep a share from a block that is not final | After a reorg the shares could pass the fee. So `fee_paid` can fall between `included` and `confirmed`. |
| 179 | Show the open try again, as `sent` or `included` | A cancellation would move an order to `included`, and back to a revision that had not run. |
| 179 | Emit `queued` and `sent` before such an `included` | They would not have happened. |

A cancellation is now recorded apart from the order's failure. That keeps an earlier reason such as `expired`, or takes a revert's, so a revision would otherwise have revived a cancelled order.

The rules cost no gas, calls or waits.

## After the reorg of a final block

One seed had halted a chain for "a bug in Kestrel: it forgets a try that has run". Such a reorg is outside the fault model, and halts the chain anyway, but that message was false.
The seed no longer shows it, so the case was rebuilt by reading: a confirmed order still had an open try, which ran in the new fork and then closed. No ended order has an open try now.
The case gives that very message on the old code, and showed something worse. The order's own try is skipped in the new fork, so it ended again as `failed` although it had traded. It now stays `confirmed`. Its `tx_hash` is then stale, and `tries` has the one that ran.

## Evidence

The invariants are in `internal/lab/dst/answers_test.go`, and were written first. On the old code they failed in four of the first 22 guarded seeds, and each bug has a scenario that failed.
Of 3,000 further seeds one failed, for an older fault: in a recovery, a revision gave an order with `once` a second nonce. Such an order now takes no revision once it has been carried.
The simulation now also requires shares and `unshared_fee` to add up exactly, where it had let any sum pass that a `max_fee` might have cut. The audit holds a lapsed try against the chain's own finality.

## An independent test

An independent tester, a model, found no wrong answer in these rules on real processes. It tried paused and unfunded lanes, reorgs of 15 blocks, a restore under load, and an endpoint that shifts timestamps.
That endpoint is set aside, since its headers do not match their hashes. With only one other, tries lapse once it has mended.
It did not try a halted lane, a chain that makes blocks on demand, or an upgrade.

It read the changes to the audit, the soak's judge and the simulation, and found them as strict as the rules allow. The audit let shares fall short if a member had a `max_fee`, and now adds those up to the wei too.
The outside recorder's checker had been loosened for guarded orders: it excused their changes of state and a fee that changed after the end, and left out a dozen rules. With those back, recordings on one shard and on two broke no rule.

Three seeds of the simulation had failed:

| Seed | Cause |
|---|---|
| 774, at dccc26a2 | The checker's. A revision was saved beside an open try, which then ran. A repeat of it got 200, with the earlier revision shown as `included`. That is true, but the checker took it for a promise that the earlier one would never run. |
| 9100070, at 6650102c | Kestrel's, with `min_endpoints = 1`. In five checks in a row, an endpoint left out part of a gas trial. Each raised the limit, up to 16 million, which the order's `max_fee` could never cover. Such an order is now sized anew after it has been set aside, which can cost a check or more each time. |
| 9104289, at 6650102c | A plain order's `max_fee` kept it out of blocks. Each of its two tries rightly took 30 s to clear, so the run ended 0.75 s past its limit, though no gap came near 60 s. The limit was left as it is. |
