# Bug 888: on two shards, a token for one signer can send nothing through the provider

**Open.** An independent tester, a model, found it.

**How it shows.** A script has a token made with `--signer ADDRESS`, and a provider for that address. Its first unnamed call is refused: `signer` "must name one of the signers of the token". Nothing is sent.

**Cause.** Before its first send, a job asks every shard whether an earlier run has left a trace there (`Traces.foundEarlierRun`). Only an order can ask that. The token's address is on one shard, so the others' probes name no signer, and `maySend` refuses them.

| Option, not built | Verdict |
|---|---|
| Take a refusal for "no trace" | After a restore, a job that first ran from another shard's address would run again. |
| Let any token submit an order that follows an unused key | The token could then submit that key, and the order would go from a shared address. |
| A request that reads whether an `oco` set is won | It is the right one, and a new part of the API. |

Until then the token needs `--signer shared` too.

**Test.** `clients/typescript/test/shards.test.ts` has one that is expected to fail.
