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

A reorg can still mine both in one block with the first reverting. Only waiting for finality, or a contract of our own, closes that.

The first version woke an order that was tied to its prerequisite's lane ten times a second, as an `exclusive` one is, to ask whether it still must. A cascade of
brackets can tie tens of thousands. Now the prerequisite's finality wakes it, and a member of an `oco` set asks once a second whether to let another go first.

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
