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

## A webhook's prefix

A file that was cut just before its last webhook's `prefix` posted every key there, if most nodes had the same cut. Refusing such a file, as for `selectors`, would stop nearly every released cluster that has a webhook:
the manual's own example ended so. So the stores remember that a name has had a prefix, as one more cursor, which needs no new format. The leader then gives no turn to a table that lacks the line, and `webhook_late` says why. `prefix = ""` widens it on purpose.

`TestAWebhookWhoseTableHasLostItsPrefixGetsNoTurn` fails without that. On real processes every node restarted on the cut file. The release posted another team's event, and this build posted none, and went on when the line was back.

**Cost.** Whoever deletes a `prefix` on purpose must write an empty one.

**No fix exists for a table that no node has ever read whole.** Such a file is byte for byte one that the last release documents as asking for every key, and nothing else in the cluster differs. A node must treat both alike, so it can only refuse released files or take cut ones.
The manual now puts `prefix` before the required keys, where a cut is refused. `TestOpenBug17AFileThatIsCutBeforeAWebhooksPrefixPostsNoOtherKeys` shows what is left.
