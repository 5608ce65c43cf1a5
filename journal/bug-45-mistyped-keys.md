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

**Cost.** A checkpoint in each shard when curl cancels an unknown key.

## Several pairs, and shards that cannot be searched

Those still got 200. The first pair decides a key's place in the index, so the store seeks to each possible first pair, and follows the rest of the key for as long as some key starts so. That finds any number of pairs.
A shard that is down, or whose leader is of version 4, may hold the order that was meant. The key is then barred, since it may be right, and the answer is 504 with the cause.

Both tests above failed first in their new cases. On real processes, with two shards of which one was down, 3 of 9 stops were live after a 200 before the fix, and none after. With `-g` all was as before.

**Cost.** Seeks replace the filter: 0.16 s for the longest key where it was 0.06 s, and no difference that shows for a usual one. curl's cancellation of an unknown key without braces gets 504 until every shard has a leader of this build.

**Other slips are no fault of the answer.** That includes curl's lists and ranges, such as `{a,b}` and `[1-3]`, of which it makes several keys. A mistyped key and the key of a submission that is still on its way are the same request. The second must be barred with a 200, which is true of the key that was named, and `unknown_key` says that there was no order.
