# Bug 133: a replayed revision hid the time of the one that ran

**Found by** an independent tester, a model, who was trying the fix of [bug 127](bug-127-replay-hid-a-revision.md).

**How it showed.** Two slices made the same call, and one was cancelled in good time. The other traded. Its client had not heard that, and postponed it by 20 s, which got 504 as the stores were lost.
It replayed both revisions, as the manual says. `adopt --in-turn` gave the trade to the cancelled slice, and the postponed one traded again: 4 of 4 cases, with each client. The last release does the same.

**Cause.** The stores kept only a key's highest revision for each call, set and signer. So the slice seemed not to have been due, and its time ruled it out.

**Fix.** They also keep revisions that differ in `not_before`, in `expires_at`, or in having a trigger. Such a key is taken to span all of those times, and no match that has it is `in turn`.

**What failed.** At first I only marked the match as `ambiguous`. On real processes nothing traded twice, but `adopt KEY` then found no transaction for the key, which still seemed not to have been due. Spanning the times mended that.

**Test.** `TestASliceWhoseRevisionsDifferInTimeIsNotInTurn` failed first, for each of the two faults.

**On real processes.** The tester's four cases and two controls, with each client: all were `ambiguous`, were adopted by key, and traded once.

**Cost.** If a slice's time was revised in the lost history, the operator names the keys that ran, where `--in-turn` used to choose.
