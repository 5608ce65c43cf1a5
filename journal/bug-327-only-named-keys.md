# Bug 327: `status` was healthy while no resting stop could be sent

**Found by** an independent tester, a model.

**How it showed.** Keys were rotated to an imported one without `--shared`. `status` said `healthy`. A resting stop then fired, and stayed queued with no cause shown.

**Cause.** The API refuses an order without `signer` if every key of its shard is `named_only`. The leader's count of forbidden orders lacked that rule.

**Fix.** It has it now, and counts again when that changes. So `orders_forbidden` comes before the stop is due, and the resting order's `last_check` names the cause.

**Test.** `TestAStopWithoutASignerIsForbiddenOnceEveryKeyIsNamedOnly` failed first. In the tester's case, `status` is now `degraded` before the trigger is crossed.

**Why no judge saw it.** No test deleted the last shared key while an order rested. Each refusal in the API that depends on the configuration needs its like in this count.

**Cost.** One more count of the open orders at such a change. The chain's own health still goes by its lanes, which do serve the orders that name them.
