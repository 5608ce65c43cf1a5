# Bug 68: status said healthy when the stores were not

**Found** by independent testers, which were models. The forgotten warnings were found earlier, as [judging-health.md](judging-health.md) tells.

**How it showed.** `status` was `healthy` while a voter stored nothing, while one disk held the shard after `force-recover`, and while every order got `disk_full`.

**Cause.** A store was healthy if it answered heartbeats, which takes no disk. Only the roster's stores were listed. No warning was tied to `min_free_disk`.

**Fix.** A store that has lacked an entry for 5 s is not healthy, and no longer counts as one that can be spared. `not_a_voter` names a configured store that has no vote and was not replaced.
`disk_full` is urgent and names a leader that refuses orders. `disk_low` names any other store under the limit.

**Tests.** `TestAVoterThatStoresNothingIsNotHealthy` and `TestLowDisksAreWarnedOf` failed first. `TestAConfiguredStoreWithoutAVoteIsNamed` tests a new function.

**On real processes.** The cases of the lone voter and the full disks pass, with their controls. The voter that stores nothing was not run again.

**Cost.** `status` is `degraded` from when a new store's table is added until it votes, and while a store receives a long snapshot.

**An election ended `orders_lost` and `orders_reverting`,** since they were counted in the leader's memory. Every store now counts as it applies the log (`ledger/tallies.go`), and from version 5 saves the counts.
`TestAnElectionKeepsTheWarningOfLostOrders` fails without that. On real processes the warning outlasted the leader's death, and ended after its minute.

**`orders_stalled` came and went while its cause lasted.** Its 15 s began again whenever the due orders were all in a lane's hand or set aside as slow, and whenever the chain's health flickered. Those orders now count as due, and the warning ends only when an order is signed or none is due.
`TestTheWarningOfStalledOrdersLastsAsLongAsItsCause` and `TestAnOrderThatIsAlwaysTooSlowIsAlwaysDue` fail without that. On real processes a 4 s pause of the signers had ended it for 15 s, and now does not.
