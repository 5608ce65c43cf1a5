# Bug 17: a file that was cut short widened a right

**Found by** an independent tester, a model. The journal admitted the configuration's half.

**How it showed.** A token file that ended after a hash, or inside a prefix, let one team cancel another's stop. A node that started on a configuration cut before `selectors` allowed any data, and `init --allow` wrote such a table.

**Cause.** In both formats the restriction is optional and comes last.

**Fix.**

- A token's line with no line break counts only if nothing more could narrow it: it is an admin's, or has a comment. `token add` and `remove` leave such a line unfinished, where they used to complete it. A line that was wrapped before `prefix=`, or has a raw `#` in it, admits nobody.
- A configuration whose last table is a `[[chain.allow]]` without `selectors` is refused. That is exactly what a cut leaves. Requiring the line everywhere would have stopped every node of a released cluster at its upgrade.
- `cert revoke` writes its table before all others, since a cut lost revocations in the same way.
- `init --allow` needs `ADDRESS=FUNCTION`, or `ADDRESS=*`.

`token add --prefix ""` was reported from reading. It was already refused, as a run showed. Putting the prefix before the hash was rejected: executors of version 4 would refuse such lines.

**Tests.** `TestNoDamageWidensAToken` and `TestAFileThatIsCutAnywhereAllowsNoMoreAtAStart`, which cut at every byte and failed first. `TestNoCutLosesOnlyARevocation` and `TestInitAllowsAnyDataOnlyInSoManyWords` came with the fix.

**On real processes.** After 0 of 2 cuts could the token cancel the other's stop, and the control passed. The configuration's cut was run only as a unit test.

**Cost.** A whole file that lacks its last line break loses that token, with a warning that says what to do. A cut line that an editor later finishes looks whole.

**A prefix further down.** An independent tester, a model, noted that a `prefix=` below a blank line still left its token unconfined. So did one below a comment, with a capital or with spaces,
and `token add` could write its line between the two. The token now admits nobody in each case. `TestNoDamageWidensAToken` has them, and failed first. They were not run on real processes.

## A webhook's prefix

A file that was cut just before its last webhook's `prefix` posted every key there, if most nodes had the same cut. Refusing such a file, as for `selectors`, would stop nearly every released cluster that has a webhook:
the manual's own example ended so. So the stores remember that a name has had a prefix, as one more cursor, which needs no new format. The leader then gives no turn to a table that lacks the line, and `webhook_late` says why. `prefix = ""` widens it on purpose.

`TestAWebhookWhoseTableHasLostItsPrefixGetsNoTurn` fails without that. On real processes every node restarted on the cut file. The release posted another team's event, and this build posted none, and went on when the line was back.

**Cost.** Whoever deletes a `prefix` on purpose must write an empty one.

## A table that no node has read whole

The stores' memory cannot help a webhook that is new. Its cut file is byte for byte one that the last release documents as asking for every key, so a node can only refuse such files or take cut ones.
It now refuses them, by the rule for `selectors`: a file whose last table is a `[[webhook]]` must give that table a `prefix`. A table that another follows cannot have been cut, and needs none.

`TestAFileThatIsCutAnywherePostsNoOtherKeys` cuts at every byte, and failed first. On real processes, the build before started on the cut file and posted another team's event. This one refused it, at a start and in a reload, and the whole file posted only its own keys.

**Cost.** Most released files with a webhook end in such a table, and need `prefix = ""` before the upgrade. Version 4 takes that line. Without it, the first node that is upgraded says so and does not start.
Holding only the events of webhooks that are new to the stores would have spared those files. It was not built: a webhook that waits is noticed later than a file that is refused.

## Removing a token whose prefix had slipped

An independent tester, a model, removed such a token. Its `prefix=` line stayed, and was then taken for the prefix of the token above, which got 401 even if it was the admin's. `remove` now takes that line too.
A slipped `--prefix=` or `prefix:` is also noticed, and so is a `prefix` alone on its line. `TestRemovingATokenTakesItsSlippedPrefixToo` failed first, and the tester's script passes on real processes.

## What is left

Nothing.
