# Bug 943: bases could fail for ever under `healthy`

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** The backup's `--data-dir` had no room for a base. Logs went on, so there was no lag and no warning. Nothing was pruned, and the next new series would have had no backup at all.

**Cause.** The stores showed the backup's trouble only once it was late. A failure of pruning was as silent.

**Fix.** Once bases or pruning have kept failing for 10 s, the backup says so until they succeed, and stores of this build raise `backup_late` with the cause. Only the operator can make room, so a warning is all that there is to do. `verify` still passes, as a restore would.

**Cost.** A bucket that lists over 10 s late raises the warning briefly at each base.

**Test.** `TestBasesOrPruningThatKeepFailingAreWarnedOfUntilTheySucceed`.
