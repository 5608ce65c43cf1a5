# Bug 321: after a total restart, one dead endpoint of three stops a shard

[A second reader of the judges](judges-read-again.md), a model, **found** that this cost of [bug 215's fix](bug-215-rollback-beside-a-down-endpoint.md) breaks a promise: that of three endpoints, one can fail at no cost.

**How it shows.** One endpoint of three is down, and orders confirm as usual. Then the stores and the executors all restart, with their disks whole. No order gets a nonce after that, on any chain of the shard. `chain_not_compared` names the endpoint.
Nothing runs twice, but stops do not trade and orders can expire.

I ran each of these once on real processes, with five orders on each of three chains:

| Case | Result |
|---|---|
| One chain's third endpoint is down | All 15 were still queued after 30 s. |
| It is then removed from `rpc`, with no restart | All were sent within a second, and confirmed. |
| It stays up | All were sent at once. |
| It is down, under the last release | All were sent at once. |

**Cause.** Such a restart looks just like a rollback of every disk. The only sign of a rollback may be a transaction in the dead endpoint's pool, so the leader waits for every pool. Without that wait, keys traded twice. That is worse, so the wait stays.

| Option | Verdict |
|---|---|
| Wait for a fixed time, or for two pools | Brings bug 215 back. |
| Hold only that endpoint's chain | A rollback that only this pool shows may have lost other chains' cancellations too. |
| Send the recovery's window of no-ops after such a restart | Needs no pool, and is left to try. Bug 215's page has its cost. |

**What an operator does.** Mend the endpoint, or remove it from `rpc` if no disk went back. If one may have, run a recovery. `TestARecoveryEndsTheWaitForAPool` shows that in the simulation.

**Test.** `TestOpenBug321OneDeadEndpointOfThreeStopsNoOrderAfterARestart`.

**Why no judge saw it.** The wait was meant, and bug 215's test demands it after a rollback. No test asked for progress after a plain restart while the endpoint stayed down.

## Fixed

From version 7, [a window of no-ops](restart-fence.md) takes the place of the wait, so an operator has nothing to do. That page has the cost. Below version 7 only that endpoint's chain waits, and `kestrel upgrade` ends it.

The open test passes as `TestOneDeadEndpointOfThreeStopsNoOrderAfterARestart`. `TestAChainWithRelaysSignsWithinTenBlocksOfARestart` also failed before. On real processes the first case above now sends all 15 orders.
