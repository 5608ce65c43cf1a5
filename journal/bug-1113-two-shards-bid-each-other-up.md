# Bug 1113: two shards' fences bid each other up, and one left a gap

**Fixed.** The simulation found it, at seed 700094 of `TestGuardedShardedSeeds`. It was a row of [bug 563](bug-563-rare-storms.md), and was traced at 4b083fb8, where it failed. It was not run on real processes.

**How it showed.** After a power cut, two shards' fences filled 2 s blocks of 1.8 million gas. One shard's lanes each got one no-op mined in 8 s, and their lines passed 60 s. In a script of that case, tips rose from 0.01 to 88 gwei in a minute, with nobody else bidding.

**Two causes.**

1. In a full block, a shard offers nine tenths of the lowest tip that another paid. The shard that was left out raised only its lanes' first no-ops, and only those were mined. The other took that raise for the market, and so outbid all the rest again.
2. With that mended, the base fee still rose with every block, and all lanes followed it together. Blocks take equal tips as they came, so each bump put old no-ops behind new ones, and the same lanes came last.

**Fix.** A shard matches the others' tip only if they used at least as much of the block's gas as it did. And a fence's no-op adds a wei to a bump's tip for each second of its age.

| Seeds of the script that left a gap | |
|---|---|
| Before | 8 of 25 |
| With the first fix | 7 of 52 |
| With both | 0 of 120 |

About half of those seeds drew a chain whose pools can be read, which needs no fence. The test now draws only the other kind.

**Cost.** A shard that fills most of a block is slower to follow another whose orders really need more. Calls get no such wei: they have priorities, and a no-op to fall back on.

**Tests.** `TestTwoShardsFencesShareSmallBlocks` fails without either fix, though without the second only on about one seed in 16. `TestTheOlderOfAFencesNoopsStaysAheadWhenBothFollowTheMarket` pins that one.
