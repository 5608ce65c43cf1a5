# Successors, forbidden orders, and listing the ended

## A successor's key

A key never gets a second slot, so a stop that tries again needs a key that no client can have used, in the same shard.

| Key | Verdict |
|---|---|
| `stop-42#1`, or any printable mark | A client may have saved that key under version 3 |
| A hash of the first key | Leaves the tag, the prefix and so the shard and cancellation by prefix |
| `stop-42/1` | Chosen. `/` is the one printable character that keys never had. The bucket is hashed without the suffix. |

## What must not come back

`stop` dropped a second reason for an order that already had one, so a cancellation during a no-op was lost. Overwriting the reason was the smaller change, but
the no-op would then claim a cause that came after it. The order keeps its reason and gains `Disarmed`. Expiry and an `oco` win need no mark: an included order may be
on disk, where no timer or winner reaches it, so both are read when it ends.

Three more ways to a second effect turned up on paper, and each has a test:

| Case | Rule |
|---|---|
| The final no-op is reorganised away | The newest successor is stopped. None is signed between the operator's resuming and the ledger's taking the fork. |
| A no-op becomes final during a recovery | The successor is held, since the lost history may have made and run it |
| An operator adopts a transaction for the first key while its successor is held | Adoption, replay and cancellation all act on the newest of the line, and the first key is not suggested |

A revision of the first key is not passed on. A trailing stop would like that, but its 202 would then be about another key than its retry's 200.

The successor waits for finality, 13 to 20 minutes on Ethereum. Starting it at inclusion could double a trade in a shallow reorg. A reverted `oco` member holds its
siblings for the same reason: even on one lane, a reorg can let both calls succeed. That wait stays, and the order now names the sibling.

## Counting the orders that a reload forbids

| Option | Verdict |
|---|---|
| Counts in the ledger by chain, address and selector | Every voter pays for every order, and it misses `max_value` and `max_gas` |
| Scan all unsigned orders at each reload | Stops the leader for 160 ms with a million resting, at each election too |
| The same scan in steps of 16,384, then keep the count from changes | Chosen |

`BenchmarkCensus`, with a million resting orders on a busy machine: 62 ticks of 2.6 ms, so the warning comes 1.2 s after the reload. It goes by the leader's file.
If the signers' differ, `config_differs` says so.

## Listing ended orders

An index by state would cost every order one more scattered write, and would lack all that ended before the upgrade. Merging the 1,024 buckets of the key index
gives key order, which does not answer "what has just failed". So a page goes back by ID through at most 2,000 orders, or through one tag's keys. At first that was 10,000. Under the race detector a listing then never
ended, most likely since a page outlasted the executor's 2 s and the store went on answering each abandoned try. It now also drops a read that has waited that long.

## Orders that name their signer

They reuse the scheduler's wait for one lane, which was made for a few exclusive orders and went before the tags' lines. With four floods that each named a lane,
a fifth tag got 1 of 100 places. Taking turns with the lines gives it 12, of a fair 20. A line for each lane would give all 20, and was not built.

## A line that is stopped during a recovery

A soak with many reorgs found ten stops that failed and later confirmed. Each had its no-op in the backup. In the lost history that became final, and the successor ran. After the restore, the
client's cancellation was replayed before the store saw the no-op final, so it made no successor and ended the line. During a recovery a line now always gets its successor, held in doubt and
already stopped. It is adopted, or fails when the recovery ends.
