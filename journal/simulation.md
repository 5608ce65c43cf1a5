# Simulating the whole system from one seed

## Problem

The promises are about what happens when faults overlap: a reorg during a takeover, a cancellation
that crosses a bump, an old disk during an election. A run of real processes meets few such overlaps
in a minute and cannot repeat any.

## Choices

These were weighed by argument; only the chosen ones were built.

- **One goroutine and an event queue**, not the real shells under `testing/synctest`, whose
  scheduling no seed controls. The price is that `internal/lab/dst` has stand-ins for the shells. The
  follower's blocking reads run as a coroutine, so the chain moves between them. Raft needed no
  pinning: the consensus core draws its election times from its own seed.
- **Signatures are serial numbers with a mark.** The checker searches the bytes of every message to
  an executor for the mark, so it needs to know no field. Each number leads back to when the reads
  behind that signature were sent. The chain decodes transactions with go-ethereum.
- **No reference model.** The first replica to apply an index is held to rules, and every other must
  produce the same digest whatever it has cached, evicted or reloaded. At the end their saved states
  must be equal, and clients' answers are held against the canonical chain.
- **Each seed leaves out about half of the kinds of fault** and draws its own rates. With all of them
  on, little would get far enough to be at risk.

## What it found

Each is a scenario in `found_test.go` or a test of the ledger, which failed before its fix.

| Bug | Found by |
|---|---|
| A restarted leader whose state was ahead of its commit index refused to send the snapshot that its quorum needed. The shard never recovered. | 6 of the first 3,000 seeds |
| An exclusive order could fail on the effect of one that had overtaken it and was not final. | Reading; a stricter rule then failed 300 of 1,280 seeds |
| A node that dropped a replacement and kept the older attempt showed no gap, so a no-op at its ceiling was never sent again. | Seeds |
| The first fix for that resent one slot a stall, so a long line took over a minute. | 1 of 60,000 seeds |
| After a reorg added a second outside transaction to a block, the ledger and the follower traded one for the other for ever. | 1 of 60,000 seeds |
| A lane priced out on a chain without empty blocks waited for a block before it read the tip again. | Seeds |
| On such a chain, a stop whose failed check was reorged away did not fire again. | 1 of 10,000 seeds |
| After a reorg of a final block, an oco set waited for ever. | 1 of 6,000 seeds |
| After such a reorg, an exclusive order failed on the effect of an earlier one, whose slot its tag had forgotten as final. | 1 of 100,000 seeds |
| After such a reorg, a failed order's call was sent again, and could take effect. | Reading a seed's story |
| A reorg of an outside transaction from before a lane's first nonce halted the lane without saying what to do. | 2 of the first 3,000 seeds |
| After an election, a signer's late refusal of an order's old revision failed its new one, since write numbers began again. | 1 of 22,000 seeds |
| After a reorg of a final block, a node silently dropped the confirmed call that was sent again. On a chain without empty blocks, its time for a no-op never came. | 1 of 100,000 seeds |
| A node reported a stranger's nonce from its next block, which was then reorganised away. Once resumed, the lane skipped that nonce for good. | 2 of 100,000 seeds |
| A follower whose head was on a fork that had lost [halted the chain for nothing](#a-false-halt). | 1 of 100,000 seeds |
| A tip of 1.5 times the suggestion compounded where our transactions fill the blocks. Sent by that rule, go-ethereum's suggestion went from 0.001 to 288 gwei in 246 blocks, and stayed there through 50 empty ones. | Reading |
| A new holder could recheck at an older block than the first check, and replace a good order with a no-op. | Reading |
| A mined slot's reserve was freed before the balance was read again, so a lane could sign what it could not pay for. | Reading |

No seed gave a key two effects or a slot two calls. The seeds missed the last three, for the model
was too kind: its suggested tip ignored the blocks, and its healing tops every balance up.

Wrong guesses: the first rule for exclusive orders accepted any earlier false check as cause, and so
passed the second bug. Revisions at first always changed the call, so the ledger's hash check hid
the removal of its revision check.

## Where the simulation was wrong

Three of 100,000 seeds at commit 3ede62b failed where the product did as documented. Each now has a scenario.

- **212678** seemed to commit two entries at one index. A rollback ends every store, but it found twins by their connections, and missed one that was
  frozen before it had any. That process woke and replayed its own disk, from the lost history, behind its gate. Twins are now listed when they are made.
- **203663** failed an order as `superseded` by a revision that the lost history had refused. A client had sent that revision again during the recovery,
  and the store cannot tell it from the one that ran. The checker now allows this only for a revision that the recovery was given.
- **298433** had an order refused while two voters were split on a chain that had no lanes yet. The API answers that with 503, but the simulated client took
  it as final. It now retries. The checker allows the refusal only if a store's file has lacked the chain, and the key was first sent before the chain had a lane.
  A first fix changed the leader's answer to `overloaded`, and was dropped: clients retry both, and that one names the wrong cause.

## The long run

Seeds 1 to 100,000 at commit 9066d05: none failed. They took 10 min 38 s on 7 cores of a shared
machine (38 ms of CPU a seed) and covered 363 simulated hours. The longest recovery took 30 s.
Any change to the cores redraws every seed's story, so a new commit is a new sample. At b7cb5eb seed 90057 failed, on the reopened slot
above. With its fix, at 1c4ee8d, none of the 100,000 did. Nor did any at ea17439 or 42b11e8.

| Exercised | Count |
|---|---|
| Faults, of 27 kinds | 3,271,114 |
| Orders; of them confirmed | 8,188,198; 3,756,899 |
| First attempts; bumps; no-ops | 4,241,028; 173,212; 248,057 |
| Slots that an earlier attempt won | 46,114 |
| Transactions reorged; reorgs of final blocks | 360,385; 11,750 |
| Terms; lease grants | 384,381; 1,147,646 |
| Old or empty disks; snapshots restored | 153,907; 79,640 |
| Triggers fired; revisions | 801,117; 337,937 |

The default 300 seeds and all scenarios take 12 s on two cores, and 77 s with the race detector.

## Removing safeguards

`internal/lab/dst/sabotage.sh` removes each through a build overlay. At commit ea17439, a test noticed all 24:

| Removed | Scenarios that fail | Of 300 seeds | What the first seed shows |
|---|---|---|---|
| The epoch check | 1 | 11 | A write of epoch 2 commits in epoch 3 |
| Commit before broadcast | 53 | 300 | An executor is sent an uncommitted signature |
| The freshness stamp | 1 | 15 | A check 587 ms old is journaled |
| Waiting for finality | 49 | 300 | An order ends before its slot is final |
| The restart gate | 1 | 65 | Raft panics over a log that has lost entries |
| One slot for each key | 1 | 0 | |
| The check of a revision | 0 | 21 | An order is signed on another revision's check |
| Only no-ops after a stop | 1 | 0 | |
| Exclusive turns | 0 | 35 | Two orders of a tag are in flight |
| Oco turns | 0 | 103 | A member is signed while another is included |
| Saving changed blocks | 0 | 6 | Replicas save different states |
| The halt after a reorg of a final block | 3 | 10 | An order's end is undone, and its chain runs on |
| Waiting for a block's last part | 5 | 117 | A false alarm halts a lane |
| The order of parts | 2 | 2 | An order wrongly fails as `nonce_taken` |
| Forgetting the parts before one that fails | 1 | 0 | |
| Skipping the lanes of earlier parts | 1 | 0 | |
| Comparing only between whole blocks | 1 | 0 | |
| Undoing an unfinished block | 1 | 4 | A false alarm halts a lane |
| Saving an unfinished block | 1 | 1 | Replicas' states differ |
| Whole signers in a part | 15 | 206 | A false alarm halts a lane |
| Whole blocks for strangers | 1 | 3 | No recovery within a minute of healing |
| Answering for the first part that fails | 8 | 130 | No recovery within a minute of healing |
| Several blocks in an entry | 2 | 0 | |
| A no-op's last offer | 1 | 0 | |

The script names the scenarios. The first three removals are caught as broken rules, at the step that breaks them, not as doubled effects.

## What it does not cover

- The shells, sockets, Pebble, the write-ahead log and the JSON-RPC adapter.
- More than one shard, changes of membership, forced recovery, and monotonic clocks that drift.
- The outcome of an order whose nonce was used in a final block that a reorg then replaced. Its end
  must still match the replaced block, its chain must halt, and it has one effect at most. In 2,000
  seeds that excused 143 of 164,163 orders.
- Healing ends these, which Kestrel does not clear within a minute while they last:
  - Miners that want more than nodes suggest. Each blocking slot then climbs by itself, which took
    about 12 s a slot on a chain with half-second blocks.
  - A call that miners shun on a chain that makes no other blocks. That looks like a halted chain,
    so it gets no no-op before it expires.
- A chain without empty blocks never reorgs to a shorter one here. Kestrel would wait for it to
  regain its height.

## A false halt

Seed 75990 at commit 7959c6d halted a chain whose final blocks had all stayed final. Finality there is four blocks deep.
The follower missed the heads of endpoint A, which was at block 22. So its head was B's, block 19′ of a fork that had lost.

1. It asked for blocks 18 and 19 by number. A served the winning fork's, and called 18 final. The ledger followed both and made 18 final.
2. The cursor, 19, was not the head, 19′, so it asked again. B served 18′ and 19′. The ledger undid a final block, and halted.

The fault is in step 1: the follower called a block final that its own head did not descend from, and was bound to undo it.
It now reports such blocks without a final block. That can only make finality later. A rival of a final block reaches the
ledger as soon as it did before.

To compare fixes, a throwaway variant of the simulation drew only reorgs, lagging and hidden endpoints, crashes and pauses, one
every 150 ms, on chains with two or three endpoints and the `finalized` tag.

| Follower | False halts in 40,000 seeds | Remark |
|---|---|---|
| As it was | 46 | |
| Drops blocks that end in a rival of the head | 2 | They may be the first news of a real reorg of a final block. |
| Reports a final block only with blocks that end in the head | 2 | No order would end while a follower catches up. |
| Reports no final block with blocks that end in a rival of the head | 2 | Chosen. |
| The same, and starts only once its blocks have reached a final one | 0 | Built. |

The last two halts were another bug. A chain's first head was orphaned while the final block was being read. That block was higher,
so the ledger took the orphan for final, and could never find the fork. `TestFollowingDoesNotStartAtAHeadThatFinalityHasOvertaken` has the case.

The first guess was that the lagging endpoint's answer in step 2 was the fault. `cfc6eea` held such blocks back for 5 s. That seed passed,
and five others failed: when a final block really had been reorganised, four orders were failed wrongly during the wait, and one
chain never halted. A late halt costs more than a needless one.

So a rival of a final block still halts at once, and a needless halt remains possible. It takes a lost fork as high as the cursor, or
a load balancer that passes a read by number to a node on that fork. The model has no load balancers. A pause that lifts itself
would cover both. It was not built, since it needs a new state in the ledger and puts off the alarm for a real reorg.

## Dropped calls after a reorg of a final block

Seed 574136 missed the 60 s for recovery. A reorg of a final block had reopened the slots of confirmed orders, and the node
acknowledged and dropped two of their calls for ever. An ended order can have no fee bump, so each call blocked the lane for 29 s
before it got a no-op, one after the other. Giving them no-ops together would be faster, but would undo confirmed calls that were only
waiting their turn. That reorg is outside the fault model, so the simulation changed and the product did not: it allows 30 s more for
each such call in a lane (`reopenedDelay`). Every gap must still fill, and all other runs keep the 60 s.

## Five sweeps of 100,000 seeds, with parts that are wrong

These drew woken twins, clocks wrong by hours, one wrong endpoint, one odd configuration, restores and whole-cluster rollbacks. Each took under five
minutes on 128 or 160 cores.

| Commit | Seeds from | Failed | The product's fault | The simulation's |
|---|---|---|---|---|
| 3ede62b | 200,000 | 12 | 9 | 3 |
| edad766 | 200,000 | 2 | 2 | 0 |
| 86a0e60 | 200,000 | 0 | | |
| 86a0e60 | 500,000 | 3 | 1 | 2 |
| aadc59a | 800,000 | 2 | Not traced | |

Runs of a few thousand seeds had passed before the first. The clean third sweep says less than it seems to, since its seeds had been mended against twice:
new seeds on the same code found three more. So about one seed in 100,000 still met a fault of the product, each time through several faults at once.

Each of the last two failed as a recovery that had not finished 60 s after healing. In seed 809574 an order is still held, after several
restores and rollbacks. In seed 839365 a fence's first no-op is not mined after ten attempts, on a chain without empty blocks. Both were
[traced later](simulating-full-chains.md#the-two-seeds-that-were-left-open), and the first was a wrong answer after all.
