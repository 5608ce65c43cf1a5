# Bug 893: five small wrong answers

**Found by** an independent tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Some wrong command lines exited 1, or 2 with `--wait`, and not 80. | They were refused only once the command ran. | They are refused while the line is parsed. | `TestEveryUsageErrorHasTheSameExitStatus` |
| A provider's `chainId` of `"9001"` gave chain 36865, and `9001n` failed every send. | It was used as it came. | It is made a number once, or refused by its name. | "a `chainId` may be text or a bigint" |
| `story.firedRevision` was rounded from 2^53 on. | The client's list of 64-bit fields lacked it. | It is on the list, so its type is now `number` or `bigint`. | "a revision above 2^53 is read and sent exactly" |
| An order that was cancelled within a second had waited for `unknown`. | The leader told the ledger a cause only for a longer wait. | It does so from 100 ms, for one more write of that order. | `TestAnOrderThatIsSoonCancelledSaysWhatItWaitedFor` |
| `lift --cancel` spared a client's key `{kestrel-watch:mine`, and it traded. | A run was told by the start of its key. | From version 9 it must also have a watch's tag, which no client may use. | `TestALiftTakesAClientsKeyThatStartsAsARunsDoes` |
