# Bug 271: five false warnings

**Partly open. Found by** independent testers, which were models. Each was seen once.

| Warning | Cause | State |
|---|---|---|
| `orders_stalled`, for an order that names a paused lane | Every wait for a lane counted as a stall. | Fixed, at no cost. An order whose only lane is paused or draining does not count. |
| `chain_unreachable`, for withheld sends | A send that the quota held back was taken for the endpoints' silence. | Fixed with [bug 232](bug-232-sound-calls-unincludable.md) |
| `orders_forbidden`, from an outvoted leader | The leader tests orders against its own file. | Open |
| `no_relay`, for a relay that forwards calls and answers null | Only a hash counts as an acknowledgement. | Open, with no test |
| `address_lacks_rights`, behind a balancer with one node on a fork | Not traced | Open, with no test |

The leader has only digests of the others' allow lists. Silencing it while it is outvoted would also hide true warnings, so that was not done. No fix of the last two has been tried.

**Tests.** `TestAnOrderThatNamesAPausedLaneHasNotStalled` failed first, in the simulation. That case had no script, and was not rerun on real processes. `TestOpenBug271AnOutvotedLeaderCallsNoOrderForbidden` is expected to fail.

**Why no judge saw it.** Tests demand each warning when its cause is there. None demands a cause for every warning.
