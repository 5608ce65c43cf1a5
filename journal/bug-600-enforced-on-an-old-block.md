# Bug 600: an enforced condition was checked on a block from before its order

**Found** by an independent tester, a model, within the hour and before any release. It closed ten positions behind endpoints that lagged by a second, and then submitted their orders. All ten were signed. Plain ones were not.

**Cause.** A plain check must reach [a block as new as its order](blocks-since-an-order.md), and the newest that the endpoints serve. Members were spared both rules, since the guard reads their conditions again.
I left [enforced conditions](enforced-conditions.md) out of the carrier, and did not look for what had rested on their being in it. The simulation's checker only wanted them true on the block that was checked.

**Fix.** A member with an enforced condition waits for a block as new as its order, as a plain order does. Its check may trail the newest block only by those that come within `max_check_age`: two on Base, and none on Ethereum.
An order that is younger than twice that time is spared no block. Without this, 2 of 14 runs failed that submit just as the closing block is made. The one whose output I kept had signed 9 of 40 such orders. With it none of 16 failed, which is too few to be sure.

The tester's case needed only the first rule. But without the second, a lane whose head has gone stale could sign on a block up to `max_head_age` old.

| The check must reach | `R2`'s `enforced` on Base, one run each | Calls an order |
|---|---|---|
| Any current block, as before | 9.7 s | 0.19 |
| The newest, as a plain order's must (a28e1160) | 21.9 s | 0.74 |
| **The newest but for `max_check_age`** | 9.7 s | 0.25 |

I landed the second row before I had measured it. The likely cause is that a member which is sent back takes all behind it along, so a carrier's second check is spoilt by any member on its first. The manual lists the difference that remains.

**Tests.** `TestAnEnforcedCondition/is_read_on_no_block_from_before_its_order` and `TestNoEnforcedConditionPassesOnABlockThatTheEndpointsHaveLeft` each fail without the fix.
