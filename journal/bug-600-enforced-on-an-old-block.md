# Bug 600: an enforced condition was checked on a block from before its order

**Found** by an independent tester, a model, within the hour and before any release. It closed ten positions behind endpoints that lagged by a second, and then submitted their orders. All ten were signed. Plain ones were not.

**Cause.** A plain check must reach [a block as new as its order](blocks-since-an-order.md), and the newest that the endpoints serve. Members were spared both rules, since the guard reads their conditions again.
I left [enforced conditions](enforced-conditions.md) out of the carrier, and did not look for what had rested on their being in it. The simulation's checker only wanted them true on the block that was checked.

**Fix.** A member with an enforced condition is held to both rules, by the functions that plain orders use.

The tester's case needed only the first rule, and the second costs a cascade some repeated checks. But without it a lane whose head has gone stale could sign on a block up to `max_head_age` old, and the guarantees promise the newest.

**Tests.** `TestAnEnforcedCondition/is_read_on_no_block_from_before_its_order` and `TestNoEnforcedConditionPassesOnABlockThatTheEndpointsHaveLeft` each fail without the fix.
