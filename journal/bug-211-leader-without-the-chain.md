# Bug 211: a leader whose file lacks a chain makes no top-ups there

**Open.** Found by seed 640060466 of [the release's sweep](release-6-seeds.md). The test is `TestOpenBug211AKeyIsToppedUpThoughTheLeadersFileLacksItsChain`.

A leader takes a chain's treasury from its own file. If a slip leaves that chain out, orders go on, but no key is topped up while that store leads.
Nor does it look up the top-ups of a lost history. In the seed, one had been mined before a rollback, and its key stayed unknown. It was paid once, and never shown as failed.

| Option | Verdict |
|---|---|
| Hand the lead to a store whose file agrees with the others | The likely fix. It was found after the release's code was frozen. |
| Keep the treasury's rules in the ledger | That changes what is stored. |
