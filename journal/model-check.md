# A model check of the lane protocol

**Problem.** The protocol's safety is an argument about interleavings, and fault tests only sample those. `model/lane.pml`
has Spin try all of them for a small case: one lane, two orders, two executors, two signers and one reorg of any depth short of
finality. One order's precondition can turn false, and the other can be cancelled. Every process can pause between any two steps.
A *mishap* is a lost request, a lost or late answer, a hedged signature, an emptied pool, or a stuck slot that gets a bump or a no-op.

`model/check` took 53 s on one core of a shared AMD EPYC, with Spin 6.5.2. Every search that holds is exhaustive.

| Takeovers | Mishaps | States | Result |
|---|---|---|---|
| 2 | 1 | 7,154,484 | every promise holds |
| 0 | 2 | 1,836,913 | every promise holds |
| 1 | 2 | 31,954,108 | every promise holds (run once, 74 s and 4 GB; not in the script) |
| 1 | 1 | 3,910,661 | no run goes on for ever |

Each run that stops has every slot final and every order ended. With the last row, that shows that gaps close at that size, though not how fast.

## Removing safeguards

| Removed | What breaks | States searched |
|---|---|---|
| Commit before broadcast | A nonce carries two calls, and the journal lacks what was sent | 4,131; 113 |
| The freshness stamp | A call is journaled long after its precondition turned false | 609 |
| Taking the stamp before the check | The same | 646 |
| Waiting for finality | An order's ending is undone by the reorg | 160 |
| Waiting for a no-op to be mined | A failed order's call wins the slot | 124 |
| The still-queued check | One order is sent at two nonces | 168 |
| The next-nonce check | A nonce carries two calls, after a lost answer | 5,704 |
| Resending | A gap stays open | 567 |
| **The epoch check** | **Nothing** | 2,374,515 |
| The epoch and next-nonce checks, with only a takeover | A nonce carries two calls | 24,069 |

**The epoch check is not what keeps a nonce to one call.** A deposed holder's write must still name the next nonce, a queued order
and a fresh stamp, and no one sees its signature unless it commits. If it passes all that, it is a write that the new holder could
have made. The converse fails: with the epoch alone, a takeover is safe (173,744 states), but a holder that lost an answer collides
with its own earlier write, under the same epoch. So a test that removes the epoch check must assert that the write is refused; an
audit of the chain will see nothing. The check stays as a second barrier against the paused holder, and because it gives a lane
one writer, whose batches would otherwise lose races to a ghost.

## What it leaves out

The model is written by hand, so it checks the design and not the Go code. The store is one linearizable machine: Raft, the restart
gate and old disks have [a model of their own](gate-model-check.md). Absent are fees, batches, several lanes, exclusive orders, triggers, reverts and outside transactions.

The stamp's check and the commit are one step. In the real store the leader checks the stamp and then proposes, so a pause of the
leader between the two, if no election replaces it, can commit an older check than `max_check_age`. The stamp also bounds only signing:
journaled bytes may be mined at any later time.

## Keeping it small

The first version gave each executor its own copy of the lane, and had not finished after 33 million states at one takeover and
one mishap. Without the copies it had not finished after 16 million. An old copy acts like a decision made early and delayed, except
after a lost answer, where the model lets the executor draft anything. Merging stamp, check and request into one step, the answer
into the commit, and finality into its observation brought that case to 1,955,331. Comments in the model give the argument for each.
