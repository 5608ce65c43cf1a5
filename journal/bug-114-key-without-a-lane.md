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
`TestARecoveryAtVersion4NamesAKeyThatNoFileLists` failed before this. It goes through three terms and a raise.
On processes, with a backup of version 4, a raise, a new key and its retirement, `resume` was refused, also after every store had restarted.
A store of the last release cannot check a commit that names lanes. But these are only shown after a lost history of version 5, whose commits it could not check either.

## A lost history of version 4

Its commits name no lanes. On processes, a key was added after the backup, sent 9 of 40 orders and was retired. Every step of the recovery passed, and those 9 ran twice.

This page had said that no rule could name such a key, since nothing is left of it. That was wrong: retiring a key leaves its file in the keystore.

**Fix.** Each signer reports the keystore's keys that its configuration lacks. One that the ledger has never placed is unwatched.
`TestARecoveryNamesAKeyThatOnlyAKeystoreHas` failed first. On processes `resume` was then refused, and named the key.

**Cost.** A signer lists one directory for each report. A stray key file holds up such a recovery until it is removed. `TestAnOrderOfVersion4RunsOnceThroughARollbackToVersion3` failed on that, since its setup swapped a new cluster's key for the fixture's and left the first one's file. The setup now removes it, and the test's steps and demands are unchanged.

## A witness that had left before the key came

At first the keystores were not consulted once any witness had named the lost history's lanes. An independent tester, a model, left only a signer that had been down since before the key was added, and 9 of 40 keys traded twice with no flag.

**Fix.** The shortcut is deleted, since no witness can show that its word is the last. The case of `TestARecoveryNamesAKeyThatOnlyAKeystoreHas` that had demanded it now demands the refusal, and failed first.
On processes the tester's case was then refused, and named the key.

**Cost.** A stray key file holds up every recovery until it is removed.

## With every signer down

An independent tester, a model, stopped both signers after `resume` had been refused for a keystore's key. The same command then passed, and 5 and 9 of 40 keys traded twice. The leader had taken no report for no stray key.
A plain `resume` is now refused while no signer is connected. Nothing could be signed then anyway. `TestNoRecoveryEndsWithoutAFlagWhileNoKeystoreIsKnown` failed first, and the tester's case is refused on real processes.
One signer is enough, so a key that only a stopped signer's keystore has is still overlooked. So is one whose signers all run version 4, since they report no keystore. A second tester, a model, showed that with 9 of 40 keys. No fix was tried: only a signer's upgrade could end such a refusal.

## What was left

Version 6 [closed this by a rule](signing-keys.md), and removed the search of keystores with its tests.

| Part | State | Why | Test |
|---|---|---|---|
| A key is missed if no configuration lists it, no keystore has it, and no witness was told of it. That takes a KMS or a deleted file, and a lost history of version 4 or the loss of every witness that saw the key. | No fix is possible from the cluster's own data. Searching the chain was not tried. | A history with that key and one without it leave the same disks, files and memories. A search would have to record every stranger's call since the kept state, and would take another keeper's same call for the order's. | `TestOpenBug114ARecoveryNamesAKeyThatNoWitnessWasToldOf` |

Putting such a key back has it fenced, but does not list the transactions that it had sent. Its lane stays unwatched, and the operator must find those keys from the chain.
