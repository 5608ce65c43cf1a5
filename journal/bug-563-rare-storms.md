# Bug 563: storms that still fail on new seeds

**Open.** About 30,000 runs from seeds 700000, 800000 and 900000 lost and doubled nothing. One was [bug 561](bug-561-a-lost-verdict.md) again, and passes with its fix. These others failed.
The seeds from 900000 ran at d90f0429, and `TestOpenBug563ShardedStormsEndInTimeAndTryNoTipWithoutCause` plays the two sharded ones. The rest ran at earlier commits of version 8, and may draw other runs now.

| Test and seed | What happened | How far it was traced |
|---|---|---|
| `TestShardedSeeds` 900012 | The recovery took 70 s, and may take 60. | A call whose `max_fee` could not pay the miners' tip was signed at 45 s, and held its lane for 25 s. Why it was signed so late is not known. |
| `TestGuardedShardedSeeds` 800745 | It took 66 s, after a rollback. | A stop that always reverts was first signed at 64 s, and then had the four tries that [are now its default](bug-504-a-wick-uses-up-a-stop.md). |
| `TestTreasurySeeds` 700141 | It took 60.25 s. | A top-up waited, since one signer refused it for the daily cap and not every signer could be asked. |
| `TestGuardedShardedSeeds` 700094 | A fence's no-op left a gap for 60 s. | Two shards' fences filled 2 s blocks of 1.8 million gas, and the base fee rose at every block. |
| `TestGuardedShardedSeeds` 900027 | The checker found no cause for a no-op that tried a tip. | It was its shard's third in 0.6 s, just after a floor on tips. Either the trial or the checker's rule is wrong. It costs one no-op. |
| `TestGuardedSeeds` 801850 | A carrier was blamed as `unincludable`, though no miner saw it. | A node refused every send for its own cap, for 25 s. That counts against the order, and the checker allows it only for a call too large for a block. It is now [bug 582](bug-582-one-nodes-cap.md). |
| `TestSeeds` 320, in version 9 | A call that waited behind another got its no-op after 22.6 s, and should have had 24. | Its lane counted 28 s, while a store's clock jumped by hours. That is all that is known. The seed draws another run in version 8. |

**Behind relays, about one run in a hundred fails.** It was 11 of 1,125 for `TestPrivateSeeds` from seed 800000. Either an order is `delayed` twice after the faults have ended, or the run never settles.
I first suspected [bug 503's fix](bug-503-blamed-after-a-spike.md), which charges fewer tries. But of the first 600 of those seeds, the same six fail at 713c57ee.
The runs that I read look like [bug 188's lone call](bug-188-reverts-that-no-check-shows.md#alone-on-its-chain-it-never-ends): the relays mine no other call during its try, so the try is not charged.
