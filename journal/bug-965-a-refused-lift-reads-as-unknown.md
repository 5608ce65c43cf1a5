# Bug 965: a lift that one shard refused read as an unknown outcome

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** One of two shards was recovering. `suspend lift --cancel` repeated for 10 s, and then said that its outcome was unknown. The other shard had been lifted.

**Cause.** The API answered 504 whenever some shard had the change and another did not, even if each had answered.

**Fix.** If every shard's answer is known, it answers 409 at once. That names the shards that have the change, the one that refuses, and why. The same holds for `suspend add`.
The other shards are still lifted, as they are beside one that is down. Asking them all first could not prevent that, since a recovery can begin in between.

**Cost.** A 409 from these two calls can follow a change in some shards.

**Test.** `TestALiftThatOneShardRefusesSaysSoAndThatTheOthersHaveIt`.
