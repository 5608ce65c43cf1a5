# Bug 45: a mistyped key looked like a cancellation, and a mistyped `after` waited in silence

**Found by** a model that read the manual and the journal, which admitted it.

**How it showed.** curl without `-g` turns `{acct-17}stop` into `acct-17stop`. That key was barred with a 200, and the stop stayed live.

**Cause.** Barring an unknown key is how a late submission is stopped, so it must succeed. Only the failure's detail said that there had been no order.

**Fix.**

- The reply has `unknown_key`. `kestrel cancel` prints `no such order` and a warning.
- For curl, an unknown key that would be an open order's with a tag at its start gets 404, which names that order, and nothing is barred.
- The leader walks the unsigned orders, 512 in a tick, and warns of `prerequisite_unknown` once one has waited a minute for a key that nobody has submitted.

A 404 for every unknown key was rejected: released clients would take it for "not saved", and every replay cancels such keys.

**Tests.** `TestCancellingAKeyThatNamesNoOrderSaysSo` and `TestAPrerequisiteThatStaysUnknownIsWarnedOf`. Both failed first. The command's words are checked on a real cluster in `TestOnARealCluster`. The other two were not run on real processes.

**Cost.** A read for each of the key's characters when curl cancels an unknown key. An exit that is submitted over a minute before its entry makes `status` degraded. Any other typing slip still gets 200, and the caller must look at the field.

## A tag anywhere in the key

An independent tester, a model, showed that curl without `-g` still got 200 if the tag was not at the start of the key, or the order had confirmed. Trying every place for both braces from the executor would take thousands of requests.
Now one request asks each shard to try them, and the store's filter of keys answers nearly all from memory. Any such order that has not failed gives 404.

`TestAKeyIsFoundWithoutItsBraces` tests the search, and `TestCancellingAKeyThatNamesNoOrderSaysSo` has the open test's case. On real processes curl got 404 for an open `stop-{acct-17}` and a confirmed one, and 200 for a key that resembled none. The release gave 200 to all.

**Cost.** A checkpoint in each shard when curl cancels an unknown key. A shard that is down, or whose leader is of version 4, is not searched, and nor are keys with two pairs of braces. `TestOpenBug45AKeyIsFoundWithoutItsTwoPairsOfBraces` shows the last.

**Other slips are no fault of the answer.** A mistyped key and the key of a submission that is still on its way are the same request. The second must be barred with a 200, which is true of the key that was named, and `unknown_key` says that there was no order.
