# The audit

## Problem

A double send that nobody looks for passes every test. The executor's own view cannot be the judge, since a bug that
doubles an order would also misreport it. The judge must also cope with millions of orders, or the runs that matter
most would go unchecked.

## Decision

Compare three accounts that Kestrel cannot make agree by mistake: every HTTP try of the clients, the journal as the API
serves it, and the simulated chains' logs of what they received and mined. `internal/lab/audit` imports nothing from the
store or the executor. Its rules are listed in `rules.go`, under the promise that implies each.

| Question | Chosen | Why not the other way |
|---|---|---|
| Was a precondition true? | Recompute it from the blocks' storage writes, orphans included | The chain keeps state for 128 blocks, so `eth_call` cannot answer after a run. The price: only the perps contract can be recomputed, and other calls are counted as "unknowable". A test holds the recomputation against the EVM across a reorg. |
| How to hold the record? | Compressed bytes in 256 shards, by tag | Pointers to millions of orders would put the collector's work into the load generator's latency. One tag in one shard lets every rule between orders run without a global index. |
| Is a key's history linearizable? | Try the order in which requests began, and call Porcupine only if that fails | Most keys have two or three requests. Of equal unanswered tries only the first is kept, or an outage would make the search exponential. |
| Whose clock? | The store's, bounded by the chain's and the client's | A journal that lied about its time would otherwise vouch for itself. A skew that the harness injects widens the bounds only while it lasts. |
| When does a gap's minute start? | When the last fault that can block that chain is undone | Faults that must not block, such as one dead executor, excuse nothing. The raw length is reported too. |

Only the chosen way was built in each row.

## Measured

`go test -run xxx -bench Check -benchtime 200000x ./internal/lab/audit`, on 32 cores shared with other work. The orders are
made up, with one precondition and four events each, all on one lane, so real records are larger.

| Orders | Check | Record |
|---|---|---|
| 200,000 | 0.9 s | 175 bytes an order |
| 4,000,000 | 29 s | 167 bytes an order |

The second run peaked at 28 GiB, which includes the made-up run that it audits.

## What went wrong

- Journal pages were recorded without a status, so the history check took them for unanswered and ignored them. The
  planted case "an accepted revision is forgotten" showed it. Every rule has a planted case for this reason.
- `unincludable` first counted as true only if the chain had refused the call or passed it over. A fault run then
  lowered the block gas limit, and Kestrel rightly gave three calls up before either had happened. The rule now also
  takes a block whose limit is below the call's as evidence, and no longer accepts a large gas limit without one.

- `fee_limit`, `unincludable` and `policy` were then excused for any call that one block passed over. On a full chain that is
  nearly every call: 61c641e destroyed 12,319 of 20,000 orders in C4, and the audit found no violation. Now the lane must have stood
  still for 20 s, and two blocks under the ceiling must have left the nonce out although it paid enough for them, could pay no more, or
  was rejected by the nodes. "Enough" is the least price in a block with room, and more than its cheapest transaction in a full one.
  `policy` needs the harness's word that a policy forbade the call.

## Where it is lenient

- A check is stale only when its block stopped being the head more than `max_head_age` plus `max_check_age` before the
  signature: 3.25 s on the fast chains. That is what Kestrel promises when every endpoint lags. In a scenario or a soak it is 1 s, unless faults make an endpoint late and leave fewer than two others. The stalest is reported.
- A failed check is true if it was false on any block within that same span, so the audit would miss a verdict that
  came a block too soon. `min_block` is checked exactly.
- A call that is given up is excused by the nonce that held up its lane, which may be an earlier order's. That order's own
  `max_fee` is not known there, and neither is a ceiling other than the default.
- A bump may rest on a firing block for `max_head_age` plus `max_check_age` after a reorg removed it.
- An attempt that never reached a chain is known only from the journal.
- A transaction's arrival is compared with the final journal, not with the moment of its commit.
