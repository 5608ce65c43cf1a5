# Only evidence about an order counts against it

Version 6 called every no-op for time `unincludable`, and counted it against `rearm`. So a reorg, a short quota, a relay's outage or another trader's call could end a sound order, and blame miners who had never seen it. The manual and the judges had each been widened to allow that.

## The rule

The [clock](one-clock.md) still says when a call gets its no-op. `slot/blame.go` says why. A try is `unincludable` only if it stood first in its lane, and one of these holds:

- Nodes refused it for its content, or no block can hold it.
- Nodes left it unanswered for a whole turn and answered other sends, and have not refused a no-op of that slot too.
- Nodes took it, and two blocks with room left it out. Behind relays, another call must have been mined meanwhile.

Any other is `delayed`. That counts against nothing, teaches no price, and ends only an order with `once`. `fee_limit` and `policy` name the order's own obstacle, and count as before.
If miners leave out a no-op that offers all that it may, its next attempt changes the reason to `delayed`. The ledger's own reasons that blamed miners, such as a lapsed carrier or a used ticket, are `delayed` too.

A lane gives the new reason only to a try that was signed at version 7, since a store of version 6 would count it.

## Options

| Question | Tried | Outcome |
|---|---|---|
| How to mark such a try | A flag beside the reason | Not built. An order with `once` would still have ended with an untrue word. |
| | A reason for each cause | Not built. A client does the same for all, and the detail names the cause. |
| When a relay's acknowledgement counts | Another call was mined during this try | A lone lane can never show that, since its other calls stand behind. A call that reverts only at the relay had 20 tries in ten minutes, and no end. |
| | Or since its last try's no-op | Chosen. That call now ends after five tries. Two outages that meet two tries in a row, with a call mined between them, charge one. |
| When miners' outage shows | The no-op has waited 20 s | Never took effect: no attempt was signed that late. |
| | It is signed anew at its ceiling | Chosen. That comes about 45 s after the call. |
| What bounds delayed tries | A limit of 100 | Not built. A long outage would end stops. |
| | A rest that grows after 16 | Chosen. By its sum, an order has about 80 tries in a day and 470 in a year. |

The storms then found that an empty lane is told nothing of blocks. On a chain without empty blocks it never heard that the relays worked. A private lane is now told with its first slot.

## What it costs

- A long line of calls that are all shunned is charged only at its front, about four calls a round. So the line pays for more no-ops before it ends: with the square of its length, where it was four for each call.
- On a private chain with no other traffic, a call that no relay gets mined goes on until its deadline.
- An outage of miners that ends between a call's no-op and that acquittal still charges each lane's first call one try. So does a halt of a chain without empty blocks of that length.

## The judges

The simulation's `auditBlame` and the audit require that an `unincludable` call stood first and was sent. The soak's judge requires that a fault shunned it. What they had excused is now true only as `delayed`, and must still be shown.
In private storms, a client now sends one sound order beside each try of a call that reverts only at the relay. Without one, the rule says that the order must not end.
