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

**Still open.** A file cut just before its last webhook's `prefix` starts a node that posts every key. Other executors' files outvote it, unless they have the same cut. A table without `prefix` is the usual kind, so only an end marker could tell, and released files have none.
`TestOpenBug17AFileThatIsCutBeforeAWebhooksPrefixPostsNoOtherKeys`.
