# Judging carriers

## The problem

The simulation, the audit and the soak's judge all assumed that a transaction is one order's call, and that an order has one open try. A carrier breaks both.
Its receipt succeeds whatever its members did, and a guarded order may be in several carriers at once. Left as they were, the judges would have
called a skipped member a success, and a rightful early try a double.

## What was chosen

**The judges read carriers from the chain's side.** `lab/carried` decodes calldata and records by the format in the contract's comments. All three judges use it, and none uses the product's decoder.

**Their rules are about what can still run, and not about the ledger's steps.** The simulation remembers every carrier that was ever journaled, through any loss of history. A member is *void* once a final block has used
its nonce without its success, has passed its time, or has used its ticket or its set's. Then:

- A new try needs every other try of its key to be void, or to name the same ticket on the same chain. The same goes for an `oco` set.
- `failed`, "never executes" and "replaced" need every try that they concern to be void.
- No key runs twice on any branch, even one that a reorg later removes.

These were written before the scheduler could hand out a carrier, from the stored types alone. Of the first 27 scenarios, 25 passed once it could. The other two failed in the checker, which took an adopted member's carrier for its call.

| Option | Why not |
|---|---|
| Run the real bytecode in the simulation | It was not built. Its chains keep a block's state as a small value, and fork freely. An EVM would need a state database for each branch. |
| Copy the ledger's rule for deriving an order's state | The checker would share its mistakes. Two of that rule's details changed on the first day. One needed no change in the judges, and the other a few lines. |
| Give some of the existing seeds a guard | This was done at first, behind a flag. By default it would have changed what those seeds play. Guarded seeds are now told beside them. |

**The model of the guard may not be kinder than the contract.** A test runs random carriers on both. It finds the least gas at which the model does what it does with ample gas, and requires the bytecode to do the same with that.
The first model failed this in 14 of 1,000 seeds: it lacked the check of gas before the guard calls itself for a member with postconditions. It now passes 5,000 seeds of eight carriers.

## What they found

None of these was released. The counts are of the sweep that first showed each.

| Fault | Seeds | Cause |
|---|---|---|
| Replicas reached different states | 3 of 2,000 | A repeated cancellation was told from a new one by a pointer, which differs after a reload. A store also stopped for a differing state in the scenario `lost-journal`, just after the cancellations were replayed. That has not recurred since the fix. |
| Replicas saved different indexes | 10 of 2,000 | Each adopted member of a lost carrier claimed its hash. |
| An order failed as `reverted`, though no block held a revert | 1 of 1,500 | During a recovery, a revert counted before it was final. A reorg then gave its nonce to the fence. |
| An order failed as `reverted`, and showed another of its tries | 1 of 2,000 | Two tries each left it no other, and the first was shown. |
| A revision failed for an earlier one's precondition | 1 of 1,500 | A recovery saved it over an order that only waited to fail. |
| A retry of the revision that had run was refused as stale | 1 of 3,000 | It was compared only with the newest revision. |
| Guarded orders waited for ever | Up to 49 of 4,000 | The leader's file alone chose the route, and it lacked the guard or the chain. |
| An order waited for ever on a chain without empty blocks | 4 of 2,000 | It rested for a number of blocks after skips. The rest is now a time. |
| An urgent order was passed, block after block | 2 of 400 cascades | A batch of one route went on past an urgent order of the other. |
| An order with `max_fee` was priced out for good | 2 of 1,500 | When different endpoints answered the two runs of its trial, its gas limit rose fourfold and stayed. |

## Wrong guesses

- The refused retry was first taken for a fault of the checker, which was changed to allow it. A later seed failed with "executes a revision that was refused", so the ledger was mended and the checker put back.
  That seed still failed, since its retry had come just before the old try ran. Such a refusal is true, and its reply shows the open try. The checker now allows just that.
- The random lies of endpoints were expected to cover agreement on members' outcomes. With that safeguard removed, 100 seeds passed. A scenario now notices. The other eleven of the guard's safeguards were noticed at once.
- The soak's judge called two exits out of turn. Each had run in its entry's block, later and on another lane, which a ticket allows.
- The audit counted a revert against `retry_reverts` though it was mined only after the next try was signed. It also refused a try that was given up as stuck, and whose nonce then proved to be taken.

## What the runs reached

The last sweep had 5,000 seeds, 500 cascades, 200 runs of shunned calls and 1,000 of lasting faults. One failed, by that true refusal. The 5,000 had 91,152 carriers with 144,002 members,
8,727 tries beside an open one, 3,748 revisions beside an open try and 1,720 adoptions. The guard skipped 1,926 members for a used ticket and 367 for an unmet prerequisite,
but only 2 for a won set, so that rests on a scenario.

One seed of a further 2,000 still fails (45827 at 93e6d261). An urgent member without a `gas_limit` needed a second trial, and normal orders filled the window of two meanwhile.
It missed a block, and a normal order was journaled before it in the next one too. That is not mended.

## What is not judged

- The simulation's guarded orders append no source's bytes, and it has one guard and one shard.
- The audit knows the state only between blocks. It works out a mined member's conditions on prices, and for others relies on the calldata and the contract. The simulation and the soak's judge know the state at each member.
- No judge compares a member's `logs` with the receipt's.
- The audit asks that an exclusive member was checked behind the one before. Only the simulation also asks that no reorg could swap them.
- The soak's judge leaves the reasons of a carried order's earlier tries to the audit.

## An independent check of changed judges

A reviewer, a model, read the changes up to d6b01abe, and ran none of the changed tests.

- `followsATry` is looser, and was not restored. While miners want more than the ceiling, it excuses a carrier's gap if any member has an earlier try without a record. That may be a try that is only pending.
- `endsAnOutage` excuses only those behind a no-op that nodes held, and that was mined at its whole ceiling. The first nonce keeps its 60 s.
- Bug 167's bounds are those of 111ccfb0. Its open test now searches 200 seeds, not 8. The other changed judges are as strict or stricter.

These failures have no number and no test: seed 45827 above, [82001078, 82001804 and 82003170](bug-87-model-chain-runs.md), and guarded seed 81000638 with `-full 1 -slow 0.4`.
In that one the ledger refused to fail a member after a final block's reorg ("it forgets a try that has run"), and falsely halted the chain. The seed's run has changed since. [A case with that message](lapsed-tries.md#after-the-reorg-of-a-final-block) has been mended.
