# Bug 114: a recovery ignored a key for which the restored ledger had no lane

**Found by** an independent tester, a model.

**How it showed.** A key was added after the backup's end, and traded. Its lane was not made again during the recovery: the key had been retired, or most nodes had an older file, or the other shard was down and could not cede it.
Every step passed with no flag, and that key's orders ran twice.

**Cause.** A recovery judged only the lanes that the ledger had.

**Fix.** The leader counts a lane as unwatched if the ledger lacks it, and any node's file lists it or the newest lost commit had it. So `resume` is refused, and `kestrel recover` shows the lane and the remedy.
From version 5 witnesses are shown every lane, where they had been shown only those that did not start at nonce zero.

**Test.** `TestARecoveryDoesNotEndPastAKeyThatHasNoLane` failed before the fix. On processes, the tester's three cases and their controls passed, with `--accept-unheard` added to their adoption. With the other shard down, `resume` now stops before it reaches any shard.

**Cost.** Each commit that witnesses are shown grows by about 35 bytes for each lane.

## A kept state of version 4

Such a ledger cannot keep the lost commit, and the witnesses forgot its lanes with the next that they were shown. Now the leader takes the lanes from the witnesses themselves, and shows them again for as long as the recovery lasts, at any version.
`TestARecoveryAtVersion4NamesAKeyThatNoFileLists` failed before this. It goes through three terms and a raise. This was not run on processes.
A store of the last release cannot check a commit that names lanes. But these are only shown after a lost history of version 5, whose commits it could not check either.

## Still open

A key that no file lists any more is missed if no witness was told of it: the lost history too ran at version 4, or every witness went back.
No rule can name it then. A history that added the key and one that did not leave the same disks, files and memories, and on the chain the key is one of many strangers that call the same contracts.
`TestOpenBug114ARecoveryNamesAKeyThatNoWitnessWasToldOf` shows it.
