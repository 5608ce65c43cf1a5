# Recovering a store that has gone back in time

Stores that were restored from a disk snapshot used to carry on. A retried key ran twice, 100 of 100 cancelled stops traded, and old event
cursors skipped events without a word. A backup that trails the log has the same gap, so restore, `force-recover` and a noticed rollback now
share one recovery. [docs/recovery.md](../docs/recovery.md) describes it.

## Signatures that the journal has lost

They can be mined for as long as their nonces are unused, and a pending nonce shows neither those behind a gap nor those in another pool.

| Option | Verdict |
|---|---|
| One no-op at the gap | It makes the next lost signature minable. Not built. |
| No-ops from the top down | Pools keep few transactions behind a gap, and sequencers none. Nor does the order decide which transaction wins in another pool. Not built. |
| Retire the keys | What is already pending can be mined at any later time, so nobody ever learns that a key did not run. It also needs new rights on every contract. Not built. |
| Signers record the highest nonce on disk | It gives the shortest fence. But it needs every signer's file, and a snapshot of all machines makes them silently too low. Not built. |
| The ledger limits `Next` to a distance from the final nonce | It would hold through any reorg. At 64 slots a block and 600 blocks to finality, that is 38,400 no-ops a lane. Not built. |
| Use up one `max_in_flight_per_signer` of nonces | Built, in "Recover a store that has gone back in time". It failed 1 of 3,000 seeds. |
| **Use up two** | Chosen. |

The fence does not try to beat lost transactions. It only needs every nonce that one could have to be used, in a final block. Whichever won is
then on the chain to be adopted, and the fence moves past it. It needs nothing but the chain and one setting.

In the seed that failed, the lost journal had seen a window mined and had signed another. A reorg then took the first away for good, so the chain's nonce
no longer showed how far the journal had gone, and a new order met a lost signature in its slot. One block holds at most one window of a lane, so a
second window covers any reorg of one block, and deeper ones unless the lane was full. `TestTheFenceReachesPastAReorg` fails with one window and
passes with two. No finite fence covers every reorg, and the simulation draws a restore only within the stated limit.

Each no-op is an order that has failed from the start. Sending, bumping and settling therefore needed no new code. The price is that no-ops appear in
events and in the count of failed orders.

## Which key a transaction was for

Suggestions come from open orders, and from the submissions that clients replay and the store refuses. These are kept in the ledger. As the leader's soft
state, an election would forget one of two keys with equal calls, and the other would look unique. They are kept whether or not a transaction matches yet, for the
same reason: the follower may not have reached its block.

Matching is a read in the leader, and only the pairs that an operator adopts enter the log. So the rule can change without a new format.

The simulation found one more way to miss a transaction, in 1 of 10,000 seeds. A leader whose file lacked the chain took its lanes for retired, and
walked the lost blocks without them. The nonces were later put down to a delegation, and a key ran twice. A recovery now follows retired lanes too, and any nonce that
is used without a receipt makes its lane unwatched.

## What clients are told

The first plan was 503 for an unknown key. The released clients read that as "nothing was saved, and nothing can be", which invites a new key for an
order that may have run. 504 already means "unknown; send the same order again". The Go client returns this one at once: retrying the first thousand orders of a
replay would have kept the rest from ever being heard.

A cancellation of a key that may have run gets 202, and its order stays open until the recovery ends. Nothing in doubt expires either. Both would otherwise
end an order that ran as one that did not.

## Cursors

A generation's events are numbered from its time in milliseconds, times 1,024. The cursor's format is unchanged, so those of a cluster that was never restored
keep working. The first version also kept a gap of 2³² after the last event. That made two restores of one backup overlap if it was taken soon after an
earlier recovery, and 3 of 1,500 seeds lost events.

## Figures

One run each, on a machine that was shared and overloaded.

| Case | Result |
|---|---|
| `kestrel chaos --scenario restore --rate 3000 --seed 2`: 12 lanes, each with a fence of 10,000 | 13,432 keys and 933 cancellations were lost, and 11,841 transactions adopted. The replay of 47,426 keys took 8.5 s, the fence 17.4 s and adoption 0.9 s. |
| A ledger with 1,000,000 resting stops | The entry that begins a recovery takes 1.6 s, resuming 0.6 s, releasing all 1.8 s, and a page of suggestions 0.25 s. |

## Found by 30,000 later seeds

Seed 126185 ran a key twice after a rollback. The first leader's file lacked the key, so it told its follower to leave that lane out of the blocks. The
recovery began 7 ms later, and from then on every lane was watched, but the answer to the earlier order was already on its way. Its blocks were taken
without the lost transaction. The lane was reported as unwatched, and the simulated operator accepted that, because a delegation could explain it.

Watching every lane during a recovery had fixed one case of this kind. The kind is that a block is read once, while the list of keys can be wrong for a
moment. A lane is now left out only if no node's file lists its key. The leader also remembers whom it had left out, and refuses the observation if it has
since learnt otherwise, or has yet to hear the voters and the witnesses.

## Found by 100,000 seeds

Four recoveries did not end within 60 s, for three reasons. Each has a scenario in `internal/lab/dst/fence_test.go`.

In seeds 229346 and 277625, pools held lost attempts with high caps and tips too low to be mined. The no-op that replaced one offered 87 gwei, but a proven
tip was held to the calls' ceiling of 50, even for a no-op. So each slot climbed by itself, for 12 s. A no-op now follows the proven tip up to its own
ceiling, and one that replaces a kept call can prove a tip too.

In seed 266647 the fence started while the store still took three calls for mined. A reorg had undone them, so nothing stopped them, and the halt kept them
from being sent. A call that a reorg undoes on a fenced lane is now stopped as well.

In seed 292085 one endpoint left out a receipt. The block was corrected, but the lane stayed unwatched. It now becomes so only when that alarm is proved.

## A key can have had another slot

In seed 589834 no key was suggested for a lost transaction, so an order that had run would have stayed `nonce_taken`. Suggestions left out signed orders, on
the belief that a signed key had the same slot in the lost history. But a snapshot of the disks held a signature that was not yet committed. The lost history
dropped it and ran the order on another lane, and after the rollback that entry was committed. A signed order is now suggested unless its own call is mined.
Ended orders are not in memory, so the recovery notes the call of one that fails in its slot, or that had failed there and is replayed. Answering those replays
with `recovering` would have missed the orders that were still open when they were replayed.
