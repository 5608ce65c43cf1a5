# Bug 133: a replayed revision hid the time of the one that ran

**Closed in version 6,** where [a recovery looks up](looking-up.md) and ends paused. The rest of this page is about version 5.

**Found by** an independent tester, a model, who was trying the fix of [bug 127](bug-127-replay-hid-a-revision.md).

**How it showed.** Two slices made the same call, and one was cancelled in good time. The other traded. Its client had not heard that, and postponed it by 20 s, which got 504 as the stores were lost.
It replayed both revisions, as the manual says. `adopt --in-turn` gave the trade to the cancelled slice, and the postponed one traded again: 4 of 4 cases, with each client. The last release does the same.

**Cause.** The stores kept only a key's highest revision for each call, set and signer. So the slice seemed not to have been due, and its time ruled it out.

**Fix.** They also keep its lowest, which is the accepted one if the others got no verdict. No match is `in turn` if the stores know one of its keys in several revisions.

**What failed.** At first I only marked the match as `ambiguous`. On real processes nothing traded twice, but `adopt KEY` then found no transaction for the key, which still seemed not to have been due. Spanning the times mended that.

That fix was too narrow: it doubted only revisions with the same call. A second tester, a model, resized a slice in the lost history, with a 202. Its kept revision still had the old call, and got the next slice's trade.
That slice traded again, and the resized one never ran: 3 of 3 cases, on the last release too. Hence the rule about any second revision.

That tester also found that the span did harm. A slice that was postponed behind another sorted first, so `adopt` by key gave each the other's hash, in 4 of 4 pairs.
Keys are now paired by their latest times, and by the spans only if those give more transactions a key. Between equal calls with equal outcomes this is [still a guess](bug-138-paired-by-a-guess.md).

At first the stores kept an older revision only if its times differed. A third tester, a model, revised only `after` or `max_fee`, and the next slice traded twice again, in 3 of 3 cases.
Keeping every revision would let a trailing stop fill the recovery's memory, so they keep the lowest and the highest. `TestASliceThatWasReplayedInTwoRevisionsWithOneTimeIsNotInTurn` failed first, and that tester's script passes on real processes.

**Tests.** `TestASliceWhoseRevisionsDifferInTimeIsNotInTurn`, `TestASliceThatWasRevisedToAnotherCallIsNotInTurn` and `TestASliceThatWasPostponedBehindAnotherGetsTheLaterTransaction` failed first.

**On real processes.** Both testers' seven cases were `ambiguous`, were adopted by key, and traded once, with each client. Their controls passed too, and the postponed slices got their own hashes.

**Cost.** If a slice was revised in the lost history, the operator names the keys that ran, where `--in-turn` used to choose. A key that is replayed in several revisions takes twice the memory.

## What is left

A fourth tester, a model, found both.

| Part | State | Why |
|---|---|---|
| A replay that is heard at version 4 loses its older revisions, and still counts after `kestrel upgrade`. 4 of 4 revised slices traded twice. Upgrading first doubled none, and so did sending those revisions again. | Not tried | What an entry does at version 4 cannot change. The raise could mark the recovery as one that matches nothing in turn, but there was no time to test a new field of the ledger. `TestOpenBug133ASliceThatWasReplayedInTwoRevisionsAtVersion4IsNotInTurn` |
| With two revisions that got no verdict, the times of the earlier one are dropped. If it was the one that ran, the key needs its hash, or gets another slice's. Nothing runs twice. | Kept | It is the price of the bound on memory, and the last release does the same. It counts under [bug 138](bug-138-paired-by-a-guess.md). |
