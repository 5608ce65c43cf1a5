# Bug 118: two shards bid each other up to the ceiling for a block's room

**Found by** an independent tester, a model. The last release did not have it, since its gas limits were smaller.

**How it showed.** With two shards on an empty chain, 300 calls each had a whole block's gas as their limit. Their tips rose to the ceiling, each paid about 300 times the fee, and up to 12 ended `unincludable`.

**Cause.** A call that [a block has no room left for](bug-34-gas-limit-too-low.md) only waits its turn if that block mined another of ours. A lane knew only of its own shard's, and so outbid the other's.

**Fix.** The leader already measures which shards a block mined, for the gas budget. Its prices now say so too, and that counts as one of ours.

**Test.** `TestACallThatAnotherShardLeavesNoRoomForDoesNotOutbidIt` failed first.

**On real processes,** with 16 keys and `gas_limit` given, the mean fee fell from 5,684,725 gwei to 16,034, and all 300 confirmed. With one shard it is 16,687.

**Cost.** If miners really ignore such a call, another shard's traffic now hides that too, as bug 34 tells of one shard's.
