# One slow read among many

Reads share JSON-RPC requests, and a request is as slow as its slowest call. On a development cluster behind a proxy that held one
`eth_call` for 1.2 s, that call kept a true trigger from firing until its own order was cancelled. As a precondition, it held three of
ten plain orders for the 15 s until it expired. A timeout does not say which call was to blame, or whether any was: an outage looks
the same. So whatever singles out a slow call must also forgive thousands of innocent ones quickly.

## Triggers

| Option | Why not, by reasoning; these were not built |
|---|---|
| A request for each call | A hundred times the requests, on every block, for a rare fault. |
| Halve the unanswered calls within the observation | Each halving holds up blocks for another second. |
| Quarantine with a growing pause | An outage would leave every stop blind for the length of the pause. |

Unanswered calls are instead tried in the background, in 16 parts that shrink while they fail and grow while they pass. Calls that
failed alone wait apart from the rest, so that many slow ones do not delay the return of one that met a passing fault. In the package's
tests, one slow call among 200 costs one observation a timeout, and 10,000 calls are all read within 8 observations after an outage.

That a trigger cannot be read is the leader's soft state, added when an order is read by key. Writing it to each order would cost a
million changes when one oracle pauses, and as many when it resumes. The price is that listings, which come from disk, do not show it.

## Checks

The orders of a batch that ran out of time go on in batches a quarter of its size. One that runs out of time alone joins a line that
is tried once a second, and each that then proves prompt lets two more go. A pause for each order would not do: twenty slow orders,
always the oldest, would keep every lane busy. With the same proxy, nine of the ten plain orders were in a block within 1 s and the last
within 2 s (one run, on a shared machine).

The line was first come, first served, and an order that met a 2 s hiccup then waited 40 s behind 40 that were always slow. It is now ordered by how
often each has been slow.

A test found a second cost. Late batches raised the estimate of a batch's duration, which spaces all of a chain's batches, so they no
longer count towards it.
