# Bug 475: the manual had no steps to replace a treasury's key

**Found by** an independent tester, a model.

**How it showed.** With a `[chain.top_up]`, `kestrel key add --treasury` refused to run before the old key's table was deleted, and after.

**Cause.** A valid file has one treasury for each shard if it has top-ups, and the command works only from one valid file to another. The way round is to take the top-ups out meanwhile, which no page said.

**Fix.** [The treasury's page](../docs/treasury.md#replace-its-key) has those steps. No code changed, so the command still refuses both orders.

**Test.** None, since only the manual was wrong. The tester had found that these steps work on the files.

**Cost.** None.
