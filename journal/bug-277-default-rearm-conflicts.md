# Bug 277: a repeat with `rearm: 3` spelt out was a conflict

**Found** by an independent tester, a model. It filled in the defaults of `/openapi.json`, as a generated client does. The repeat got 409 and the advice to use a new key, which would trade twice. With `once` it got 400.

**Cause.** The default is stored as zero, and specs were compared by their bytes.

**Fix.** From version 7 the ledger compares what the two mean. Storing 3 as zero would not do, since saved orders hold both forms. Beside `once`, the default is accepted and `once` holds.

**Test.** `TestARepeatMaySpellItsRearmInAnotherWay` and a case of `TestARearmOfZeroIsKeptApartFromTheDefault` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** Its clients repeat the very same bytes.

**Cost.** None.
