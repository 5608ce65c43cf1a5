# Bug 1014: a tag's cursor skipped another shard's events in silence

**Found by** an independent tester, a model. Version 8 has it for a quiet shard, and [bug 1010's fix](bug-1010-a-tags-stream-and-another-shard.md) made it last. **Fixed.**

**How it showed.** A tag's stream began while the other shard was down. Its cursor was later used with a wider prefix, and 22 of 40 fills were missed with no error.

**Cause.** The cursor said "now" for the silent shard, until that had an event. Since 1010 the stream outlived its follower of that shard, so it never learnt a place.

**Fix.** That follower goes on through an outage, and takes its place from the first answer. A cursor that still has none gets 410 from a stream that needs that shard.

**Test.** `TestATagsCursorGetsAPlaceInAShardThatComesBack`.
