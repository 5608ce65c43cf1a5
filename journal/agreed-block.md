# The block that a check rests on

**Problem.** Beside an endpoint that is behind, a check passes on both endpoints at the slower one's block, and on the quicker one at the newest. The journal named the newest.
When the quicker one hid reverts, a call was journaled with a block at which it reverts (seeds 661770 at 6aa8f60 and 1056361 at 7a76867). The verdict followed the rule, and the record was false.

Reading the code for it showed three more faults of that kind:

- `min_block` was held against the newest block. So one endpoint's word could pass an order that asked for a block which the other did not have.
- An order with a `gas_limit` had its preconditions read at both blocks, and its simulation only at the newest. No one block had passed all of it.
- When the sample of plain simulations showed the endpoints to differ, the order that showed it was still signed.

| Option | Verdict |
|---|---|
| Wait until the slower endpoint has the newest block | Every order with a condition would pay the lag, and one beyond three quarters of `max_check_age` would never pass. |
| Journal the earlier block in place of the newest | A slot counts the blocks that have left it out from that number. On 12 s blocks a cascade is signed just after a block, when one endpoint lacks it, so each attempt would be judged before its first block. |
| Journal both | Chosen. It costs 40 bytes of memory for each attempt. |

The first two were weighed by argument, and not built.

An attempt's `Checked` is still the holder's head, and `Agreed` is the earlier block, if there is one. The API's `checked_block` gives the one that the verdict rests on, so the audit recomputes the check there.
A shard at version 3 keeps only the head, since an older store would drop the field.

Judging the agreed block showed one more: it could be older than the final block, and so lack an order that this one must follow. A pass there now counts as unknown.

A simulation goes back to the earlier block only if its order has conditions, or if it decides something itself. So plain orders cost no more calls, and do not wait for a lagging endpoint.

The simulation's checker now asks more. The check must be true at the agreed block, which must meet `min_block`. It must also be true at the head, unless an endpoint lied during that check.
