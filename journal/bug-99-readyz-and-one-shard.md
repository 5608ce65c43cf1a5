# Bug 99: one shard's outage made every executor unready

**Found by** an independent tester, a model.

**How it showed.** With one of two shards down, a balancer on `/readyz` had no executor left. 20 of 20 stops on the sound shard could not be cancelled, and traded.

**Cause.** Readiness asked for every shard.

**Fix.** An executor is ready while it reaches any shard.

**Test.** `TestAnExecutorIsOfUseWhileItReachesAnyShard`. It tests the new rule, so it could not be run before the fix.

**On real processes.** All 20 stops were cancelled through the balancer, as in the control.

**Cost.** An executor that alone is cut off from one shard stays in the balancer. Its 503s for that shard are retried.
