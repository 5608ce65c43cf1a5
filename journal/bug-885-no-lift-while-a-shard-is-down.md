# Bug 885: no suspension could be lifted while a shard was down

**Found by** an independent tester, a model. **Fixed**.

**How it showed.** A suspension could be added then. `suspend list`, `suspend lift` and the page's dialog timed out, so the healthy shard's stops stayed unsigned. `watch change` timed out too.

**Cause.** A lift first reads the list, and the list failed unless every shard answered.

**Fix.** The list has the shards that answer, and names the others as `silent`. It still fails where it would be empty, so an empty list is every shard's word.
The command lifts where it can, goes on with a shard that returns before its timeout, and otherwise names the one that is left.
A change of a watch needs every shard's preview, so that command refuses at once, and names the shard.

**Tests.** `TestTheShardsThatAnswerListTheirSuspensionsAndAnEmptyListIsEveryShardsWord`, `TestAChangeOfAWatchNamesASilentShardAtOnce`, and the page's `lifts.test.ts`, which kills a shard under the page and the command.
