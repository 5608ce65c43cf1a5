# Bug 114: a recovery ignored a key for which the restored ledger had no lane

**Found by** an independent tester, a model.

**How it showed.** A key was added after the backup's end, and traded. Its lane was not made again during the recovery: the key had been retired, or most nodes had an older file, or the other shard was down and could not cede it.
Every step passed with no flag, and that key's orders ran twice.

**Cause.** A recovery judged only the lanes that the ledger had.

**Fix.** The leader counts a lane as unwatched if the ledger lacks it, and any node's file lists it or the newest lost commit had it. So `resume` is refused, and `kestrel recover` shows the lane and the remedy.
From version 5 witnesses are shown every lane, where they had been shown only those that did not start at nonce zero.

**Test.** `TestARecoveryDoesNotEndPastAKeyThatHasNoLane` failed before the fix. On processes, the tester's three cases and their controls passed, with `--accept-unheard` added to their adoption. With the other shard down, `resume` now stops before it reaches any shard.

**Cost.** Each commit that witnesses are shown grows by about 35 bytes for each lane.

**Limit.** A key that no file lists any more is still missed if every witness went back too, or if the kept state is of version 4. See [bug 79](bug-79-limits-of-a-total-loss.md).
`TestOpenBug114ARecoveryAtVersion4NamesAKeyThatNoFileLists` shows the second, for which no fix was tried. In the first, nothing that is left names the key.
