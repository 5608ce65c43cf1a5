# What a client may conclude, and when it tries again

## Problem

A caller that is wrongly told "not saved" submits the trade again under a new key, and it executes twice. A caller that waits on
a paused executor misses the one-second bound. These choices were made by argument and are held by tests; none was benchmarked
against its alternative.

## Not saved, or unknown

A refusal speaks for one try. The rule is the same at both hops, from client to executor and from executor to store: once any
try is unaccounted for, only a look at the saved order (200, 202, 409) settles the matter, and every other answer is "unknown".

The executor at first passed on "already saved" after resending to a new leader. The audit's linearizability check caught it: a
key's only submission was told that an earlier one had saved it. 202 would be wrong if a duplicate had raced it, so the answer
is 504, and the client's next try gets a true 200.

The client could trust a 400, since the same bytes are malformed everywhere. That fails during an upgrade, when a newer
executor knows a field that an older one refuses. A 401 or 422 fails the same way when tokens or policy change. The cost of the
strict rule is a needless "unknown" for a bad order that also met a slow executor, and cancelling the key resolves that.

Only a failed dial counts as certainly unsent. A 503 counts as "nothing saved" only with Kestrel's own `code`, because proxies
send 503 for a backend that died in the middle of a request.

Policy and the list of chains can change between two tries of one order, so the executor never refuses on them alone. It marks
the order as refused, and the store answers from the saved order if there is one. A forbidden order thus costs a round trip.

## Where the next try goes

- **A hedge leaves the first try open,** and each further hedge waits longer. Cancelling the old try instead never finishes when
  the store is slower than the hedge.
- **An executor that failed gets one probe a second.** With a plain timeout on the avoidance, every call of the next 250 ms would
  try the executor that still hangs.
- **`Retry-After` binds one call, not the client.** A shard without a leader makes every executor answer 503, and a shared pause
  would hold up the other shards' orders.
- **Three refusals pause a call.** Asking all 24 executors at once would multiply the load on a store that is already refusing.
