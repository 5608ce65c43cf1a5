# One order after another

An exchange wants a bracket that arms when its entry fills, and a swap that follows its approval. Doing that in the client costs a round trip
through events, and leaves the position without a stop if the client dies in between.

## Where the order waits

| Option | Result |
|---|---|
| Queued, and parked in the scheduler as `exclusive` orders are | Rejected on reading. A trigger could fire before the entry had filled, the order would count against `max_queued` for days, and only the ledger can fail it. |
| Waiting, in the ledger | Chosen. It reuses the state of `not_before`, so triggers, listings, expiry and a recovery's holds needed no new case. |

The order stores one byte: whether its dependency is unmet, provisional or met. Once it is met, the order leaves the index. So a million
resting brackets whose entries have confirmed take no index, and a restart reads no entry from the disk for them. An order without `after` pays a few
comparisons when it changes, and one map lookup when it is included or ends while any dependent is open.

One order can have any number of dependents, and they can form a chain. Failing them in the command that fails the first would be unbounded, and
recursive. So a change only marks them, and each command changes up to 4,096, by ID. The marks are not saved. A restart marks every dependent,
and looking at one that needs no change does not count against the limit, so every replica makes the same changes in the same command.

## Choices

| Question | Answer | Why not the other |
|---|---|---|
| An unknown key | Waits | Refusing it would catch a typo. But clients gather and hedge submissions, and replay them in any order after a recovery, so the answer would depend on a race. |
| Included, or final? | Included, in an agreed block | Finality takes 13 to 20 minutes on Ethereum and its rollups, without a stop. A tentative block is one endpoint's word, and a signature cannot be undone. |
| Which lane? | The prerequisite's, until that is final | From two addresses, a reorg could mine the exit first. An order that cannot share the lane waits for finality. |
| A signed order whose prerequisite is undone and then stopped | A no-op at once | Waiting to see whether the prerequisite's call beats its no-op is too late: the next nonce is mined in the same block. So the order may fail although its prerequisite confirms. |
| A failed check while the prerequisite is not final | Counts | An `exclusive` order waits, since a reorg could remove the effect that failed it. Here that effect is wanted. Copying the rule would have kept a stop queued, and polled, until finality. |

The first version woke an order that was tied to its prerequisite's lane ten times a second, as an `exclusive` one is, to ask whether it still must. A cascade of
brackets can tie tens of thousands. Now the prerequisite's finality wakes it, and a member of an `oco` set asks once a second whether to let another go first.

## When a reorg undoes the prerequisite

[The soak](soak.md#the-full-check-of-version-4) found 13 of 89,327 such orders running although their prerequisite failed. Each time, Kestrel's own no-op for the prerequisite had
closed the gap in front of the order's call, which a pool or a sequencer still held. The two no-ops went out in nonce order, which is the wrong one.

| Option | Verdict |
|---|---|
| Wait for the prerequisite's finality | Rules it all out, and leaves a position without its stop for 13 to 20 minutes. Not built. |
| Never replace a prerequisite that has a signed dependent | It would trade on a false precondition, or after a cancellation, and could still revert. Not built. |
| A no-op with EIP-7702 authorizations, which uses up both nonces at once | It would end every order in between, and a slot would no longer be one nonce. Not built. |
| The ledger marks a signed order while its prerequisite is undone | Built first. The recorded logs of version 4 then replayed differently. |
| **The leader names such slots, and the holder orders its sends** | Chosen. It needs no state, so a new holder does the same. |

The holder has two rules. It does not send or bump a *stranded* call, so a prerequisite that it sends again may revert without harm. And it holds the prerequisite's no-op until a node
has taken the dependent's, which goes ahead of its turn and again in it. A chain of orders unwinds from its end. A sequencer replaces nothing, so there the no-op waits 4 s: a send lasts
at most 3 s, and a call behind a gap is kept for 1 s. The rule is on sending and not on signing, since the ledger stops the dependent only once the prerequisite has its no-op.

The soak was changed to reach this often: half of its orders were in pairs, and every 7 s or so a reorg made a precondition false. It ran at 500 orders a second, on 8-core machines.

| Seed | Minutes | Before, at 4bbda83: out of turn, of those that ran | With the two rules |
|---|---|---|---|
| 7114 | 5 | 1 of 26,289 | 0 of 26,915 |
| 7115 | 5 | 21 of 25,366 | 4 of 25,737 |
| 7214 | 10 | 16 of 53,459 | 0 of 51,606 |
| 7215 | 10 | 175 of 55,046 | 1 of 53,207 |

- The one had both no-ops mined, the dependent's sent first. A second reorg then put its call in place of its no-op.
- The four were signed in the history that a restore lost, and the reorg came while the stores were down. The fence knew neither order. To outbid unknown calls from the far end of
  a window, it would have to send thousands of no-ops behind a gap, which pools drop.

At bb8cd1d, two more such runs of 10 minutes (seeds 7215 and 7301) had none of 110,655. The unchanged soak, for 12 minutes at 1,500 a second (seed 7302), had none of 17,434.

No sender can prevent the first, so such an order now says `out_of_turn`, and so do its events. The soak's judge allows these two kinds only if the order says so and the chain's log bears it out.
In 4,000 seeds of the simulation, 140 no-ops were held for a dependent. None went out early. 41 orders still ran out of turn, and each said so. They were not traced; its miners
often prefer an old attempt, and its calls can revert.

The price is that the lane stands still for a round trip, or 4 s on a sequencer, and for a block before each stranded call. A dependent still fails if its prerequisite's call beats its no-op.

## Figures

All are from a shared 32-core machine under other load.

| What | Result |
|---|---|
| From the entry's `included` event to the exit's `sent`, for 2,000 pairs at 200 a second on `kestrel dev` | p50 5.6 ms, p99 9.8 ms |
| `BenchmarkVoter/3000_a_second`, 600,000 orders without `after` or a token, three runs in turn | 33.5 to 34.6 µs an order before, and 31.2 to 35.1 after. It allocates 3% more bytes, for three new fields. |
| The simulation, seeds 1,000 to 6,999 | 8,242 orders were signed after another, and 18 got a no-op for their prerequisite. No rule for `after` was broken. |

## Finding any attempt by its hash

An index of every hash would add a scattered write to each order, as dear as [the key index](key-index.md); it was not built. Nearly every order has
one attempt, which is mined, and nodes index that. So the chains are asked first. The leader then looks through the unmined slots, which the windows
bound, and last in a table that holds only the attempts of orders that had several or lost their nonce. What is left out is a sole mined attempt
that every node has pruned.

The first version wrote that table for entries of any format. The replay of released logs refused it, since the disk then differed from an old build's.

Logs are read from the chain when they are asked for. Two endpoints must agree on them, but a difference counts against neither: a client's read
of an old receipt must not change which endpoint the lanes believe.

## The wait began too soon

An independent tester, a model, found this in seed 80002439 with `-full 1 -slow 0.4`. An entry's no-op waits up to 10 s for nodes to take its exit's. That time began when the lane sent any no-op.
If the entry then held the lane for 10 s, the exit's no-op had never been sent, and the entry's let the exit run. The time now begins when no-ops first go ahead of their turn.
`TestTheWaitToDisplaceAnExitBeginsWhenItsNoopCanBeSent` failed first.
