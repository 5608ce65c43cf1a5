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

**Still open.** An independent tester, a model, showed that curl without `-g` still gets 200, with `unknown_key` and a hint, if the tag is not at the start of the key or the order has ended.
Trying every place for both braces would take thousands of reads. `TestOpenBug45CurlsCancellationOfAKeyWithALaterTagIsNoSuccess` shows it.
