# Bug 271: five false warnings

**Found by** independent testers, which were models. Each was seen once.

| Warning | Cause | Fix |
|---|---|---|
| `orders_stalled`, for an order that names a paused lane | Every wait for a lane counted as a stall. | An order whose only lane is paused or draining does not count. |
| `chain_unreachable`, for withheld sends | A send that the quota held back was taken for the endpoints' silence. | That of [bug 232](bug-232-sound-calls-unincludable.md) |
| `orders_forbidden`, from an outvoted leader | The leader tested orders against its own file. So it also missed orders that only the others forbade. | Nodes report their policy, and an outvoted leader uses the one that prevails. If only builds of version 6 have that, it says nothing but `config_differs`. |
| `no_relay`, for a relay that forwards calls and answers null | Only a hash counted as an acknowledgement. | From a relay, so does null. |
| `address_lacks_rights`, behind a balancer with one node on a fork | While the second endpoint lags, one endpoint's revert on the newest block fails a check. The order then passed from another address, at the same height. | The address is still passed over for 10 s. It is named only once a cross-check shows, by two endpoints, that the call reverts from it and runs from the other. |

| On real processes, one run each | Before | Now |
|---|---|---|
| 360 orders through a relay that answers null | `no_relay`, and 1,607 sends | No warning, and 360 sends |
| A third of one endpoint's simulations revert at the head, and the other is two blocks behind | An address was named by the third order. | None in 200 orders |
| Both endpoints revert for one address | Not run | Named by the fifth order |

My first attempt at the second row had no lag, and showed nothing: two endpoints that differ give no verdict. The first and third warnings were not run on real processes.

**Tests.** `TestAnOrderThatNamesAPausedLaneHasNotStalled`, `TestAnOutvotedLeaderJudgesOrdersByThePolicyOfMostNodes`, `TestARelayThatAnswersNullHasAcknowledgedTheCall` and `TestAnAddressIsNamedOnlyOnceTwoEndpointsShowThatItLacksRights`. Each fails without its fix.
The open bug's test of `orders_forbidden` had outvoted a store of another name than the leader's, so no fix could have passed it.

**Cost.** Each node's report carries its allow list, once a second. A suspected address costs at most one cross-check a second for each function, until it is named.
A relay that answers null and drops calls now looks like one that answers a hash and drops them: its lanes show `stuck`, and `no_relay` is not raised. I did not wait for a mined call to clear the warning, because 12 s blocks come later than the warning does.

**Why no judge saw it.** Tests demand each warning when its cause is there. None demands a cause for every warning.
