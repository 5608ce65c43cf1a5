# Bug 563: storms that still fail on new seeds

**Open.** About 30,000 runs from seeds 700000, 800000 and 900000 lost and doubled nothing. One was [bug 561](bug-561-a-lost-verdict.md) again, and passes with its fix. These others failed.
The seeds from 900000 ran at d90f0429, and `TestOpenBug563ShardedStormsEndInTimeAndTryNoTipWithoutCause` plays the two sharded ones. The rest ran at earlier commits of version 8, and may draw other runs now.

| Test and seed | What happened | How far it was traced |
|---|---|---|
| `TestShardedSeeds` 900012 | The recovery took 70 s, and may take 60. | A call whose `max_fee` could not pay the miners' tip was signed at 45 s, and held its lane for 25 s. Why it was signed so late is not known. |
| `TestGuardedShardedSeeds` 800745 | It took 66 s, after a rollback. | A stop that always reverts was first signed at 64 s, and then had the four tries that [are now its default](bug-504-a-wick-uses-up-a-stop.md). |
| `TestTreasurySeeds` 700141 | It took 60.25 s. | A top-up waited, since one signer refused it for the daily cap and not every signer could be asked. |
| `TestGuardedShardedSeeds` 700094 | A fence's no-op left a gap for 60 s. | Two shards' fences bid each other up. It is now [bug 1113](bug-1113-two-shards-bid-each-other-up.md), and fixed. |
| `TestGuardedShardedSeeds` 900027 | The checker found no cause for a no-op that tried a tip. | It was its shard's third in 0.6 s, just after a floor on tips. Either the trial or the checker's rule is wrong. It costs one no-op. |
| `TestGuardedSeeds` 801850 | A carrier was blamed as `unincludable`, though no miner saw it. | A node refused every send for its own cap, for 25 s. That counts against the order, and the checker allows it only for a call too large for a block. It is now [bug 582](bug-582-one-nodes-cap.md). |
| `TestSeeds` 320, in version 9 | A call that waited behind another got its no-op after 22.6 s, and should have had 24. | Its lane counted 28 s, while a store's clock jumped by hours. That is all that is known. The seed draws another run in version 8. |
| `TestPrivateSeeds` 810144, at 945ebf67 | A call that waited behind another got its no-op as `delayed` after 13.7 s, and should have had 24. | Two of three stores had wrong clocks, which is beyond the fault model. A leader whose clock was 20 s ahead took over, and the lane then counted 32 s. With 12 s blocks, the chain's time bounds that only loosely. Seed 320 may be the same. |
| `TestSeeds` 820028, at 38a52f02 | With 12 s blocks, a call got its no-op as `delayed` after 17.6 s, and should have had 24. | No clock was wrong. After an election its lane counted 31 s, which was the age of the line's first call. By reading, `Resume` gives every slot that age if it does not know the time yet. Keeping the distances between the journal's dates would mend that, and was not tried. |
| `TestSeedsFarFromFinal` 1069, guarded, with `-finality 13m -full 1 -slow 0.5` | An order was `delayed` twice after the faults had ended. | With 12 s blocks, each try spent all but its last block or two behind other calls, while miners wanted a hundred times the usual tip. So no try had a turn as the first. Why it was not raised as the first is not known. |
| `TestPrivateGuardedSeeds` 907000, at c4c37167 | With relays and 12 s blocks, a fence's no-op left a gap for 60 s. | Not traced. It fails before [bug 906's fix](bug-906-an-early-noop-with-no-cause.md) too. |

**Behind relays, about one run in a hundred failed.** [Bug 899](bug-899-seeds-of-markets-and-relays.md#behind-relays) has the causes and the fix. After it, one of 1,000 new seeds failed, which is the last row, and one of 500 guarded ones, which was [bug 1112](bug-1112-a-carrier-has-no-earlier-try.md).
