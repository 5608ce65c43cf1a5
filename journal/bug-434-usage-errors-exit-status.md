# Bug 434: a repeated flag made a wait exit 1

**Found** by an independent tester, a model. **Fixed.**

`kestrel order k --wait confirmed --timeout 5s --timeout 9s` exited 1 for a confirmed order. A script takes that for a failed order, and may use a new key.

**Cause.** The parser exits 80 for the usage errors that it knows as such, and 1 for any other error. The refusal of a repeated flag was one of the others.

**Fix.** Every error before a command runs exits 80, which the manual now lists. Status 2 was not chosen: it tells a script to run the same command again, and version 6 gave 80 already. It costs nothing.

**Test.** `TestEveryUsageErrorHasTheSameExitStatus` failed before. The other tests of exit statuses call the commands without the parser, and so could not see it.
