# Bug 68: status said healthy when the stores were not

**Partly fixed.** Found by independent testers, which were models. The forgotten warnings were found earlier, as [judging-health.md](judging-health.md) tells.

**How it showed.** `status` was `healthy` while a voter stored nothing, while one disk held the shard after `force-recover`, and while every order got `disk_full`.

**Cause.** A store was healthy if it answered heartbeats, which takes no disk. Only the roster's stores were listed. No warning was tied to `min_free_disk`.

**Fix.** A store that has lacked an entry for 5 s is not healthy, and no longer counts as one that can be spared. `not_a_voter` names a configured store that has no vote and was not replaced.
`disk_full` is urgent and names a leader that refuses orders. `disk_low` names any other store under the limit.

**Tests.** `TestAVoterThatStoresNothingIsNotHealthy` and `TestLowDisksAreWarnedOf` failed first. `TestAConfiguredStoreWithoutAVoteIsNamed` tests a new function.

**On real processes.** The cases of the lone voter and the full disks pass, with their controls. The voter that stores nothing was not run again.

**Cost.** `status` is `degraded` from when a new store's table is added until it votes, and while a store receives a long snapshot.

**Still open.** `orders_lost` and `orders_reverting` are counted in the leader's memory, so an election ends them up to two minutes early. Followers could keep the same counts. There was no time.
`TestOpenBug68AnElectionKeepsTheWarningOfLostOrders` shows it.
