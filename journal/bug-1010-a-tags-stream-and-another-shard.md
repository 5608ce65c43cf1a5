# Bug 1010: a tag's stream got 410 when another shard was restored

**Found by** an independent tester, a model, from an old lead. It is in version 8 too. **Fixed.**

**How it showed.** A client followed one tag's events, and the other shard was restored. Its cursor got 410, which ends a stream for good in both clients, though its own shard had lost nothing.

**Cause.** A stream follows every shard, and ended with any of them.

**Fix.** Only the shards that can hold the prefix end a stream, or refuse a cursor. The others are still followed, so that the cursor serves a wider prefix too. If one has lost events, that wider stream gets the 410.

**Test.** `TestATagsStreamOutlastsTheLossOfAnotherShardsEvents` failed without the fix.
