# A key is known before it is used, and leaves a tombstone

This closes bugs [114](bug-114-key-without-a-lane.md) and [130](bug-130-resume-advised-too-soon.md).

## The problem

A recovery reads and fences the lanes that it knows of. A key that was added, used and removed in the lost history left no trace in the kept state, so its orders ran again.
Four fixes each found one more place to look: nodes' files, the witnesses, the names of the files in a keystore, and then whether any keystore had been heard. A key in a KMS escaped them all, and a stray file held up every recovery.

The opposite case was as bad. The stores could not tell a key that was retired last year from one that had left after the backup. So every recovery needed `--accept-unwatched`, and that flag also waived the lanes that mattered.

## The rule

Both came from working out afterwards what could have been written down first.

| Step | Waits for |
|---|---|
| A new lane takes orders | The backup, if the shard has one, to report the entry in which the lane got its first nonce |
| A signer signs a call for a lane | Its own witness file to name that lane, and to be synced |
| A lane gets a tombstone | Its key or chain to leave the configuration, with every slot final, outside a recovery |
| A lane with a tombstone takes orders again | The first two, anew. Witnesses are not shown such a lane. |

So a restore has the lane and its first nonce, and after a rollback each signer that used the lane can tell of it. A recovery reads such a lane even if its key is gone, and finds its transactions by their [marks](marks.md).
A tombstone needs no fence, unless the newest lost commit names the lane again or has it at a higher nonce.

## Options

- **Waiting only for the lane's existence** would save the wait for its first nonce. But the restored lane would then start anew, past the lost transactions, and never read them. Not built.
- **Signers reporting what their disks hold,** so that the leader opens the lane, would add a report's period to every start. It would also let a signer sign on another's memory. The signer's own refusal costs one sync. Not built.
- **Asking the backup at every election,** with nothing in the ledger, would let a stopped backup stop old lanes. So the ledger records that a lane has passed, and the backup is never waited for again. Lanes of version 5 count as passed.
- **A tombstone without the witnesses' word** is unsound. Stores that have gone back and not yet noticed see the key missing from their files, and lay one on a lane that the lost history went on using.

## Cost

A new lane waits about a second for the backup, and for as long as that is down. Without a backup it does not wait. No order of a usable lane waits, and there is no gas and no RPC call.
The listing of keystores went, which each signer made for every report, and so did the refusal for a stray file. That is 64 lines, and the rule adds 233.

## Evidence

`TestARestoreKnowsEveryKeyThatCanHaveTraded` runs real processes. It retires one key, trades with another after the backup has stopped, deletes that one's table and file, and loses every store, signer and executor.
Only the second key is named, and its order is found with its true hash. `TestANewKeyTakesNoOrderUntilTheBackupHasIt`, `TestNoCallIsSignedForALaneThatTheSignersDiskLacks` and `TestAKeyThatWasRetiredBeforeTheKeptStateNeedsNoFlag` test the parts.
The simulation has no backup and no signer's disk, so it does not check this rule.

The old test of bug 114 asked a store to name a key of which no disk, file or memory held anything. No rule can pass it, and it is gone. The rule keeps that state from arising.

## What an independent tester, a model, found

It added, retired and put back keys by the manual on real processes, before a restore, a rollback of the stores, and a rollback of every node.

| Case | Before | Mended by | After |
|---|---|---|---|
| A key is added, used and retired after the stores' snapshot. | `resume` needed no flag, and 30 of 30 keys ran twice. Witnesses are shown no lane with a tombstone, so they had forgotten it. | A recovery also takes lanes from the nonces that witnesses remember, which name every lane that has signed. | The lane is named, and 0 ran twice. |
| Such a key has left the configuration, and is put back when `resume` asks for it. | Its blocks had been read without it, and 14 of 14 ran twice after the flag. | A recovery adds every lane that a witness names, configured or not, before it reads a block. | No flag, and 0 of 10. |
| A key is added after the snapshot, and stays. | Its trades were found, but `resume` needed the flag. | A lane starts at its first marked transaction. It is watched if that has nonce 0, or the first nonce that a witness remembers. | No flag |
| The same, with every witness rolled back too, and only that key in use. | Nothing was noticed. After `recover begin` and the flag, 30 of 30 ran twice. | Marks are read on lanes that have not started outside a recovery too, and stores that have all restarted read no block before a configured key has its lane. | The recovery starts by itself. No flag, and 0 of 30. |

My first mend of the last case waited only once the ledger had recorded the restart. A follower that reconnects is told to begin before that entry is applied, and the test on processes caught it.
The wait lasts until the stores' files agree, and at most 10 s.

`TestAKeyThatIsAddedAndRetiredAfterASnapshotIsStillRead` and `TestAKeyThatIsAddedAfterASnapshotRevealsTheRollback` failed first. `TestARecoveryDoesNotEndPastAKeyThatHasNoLane` now uses a lane of a new chain, since one of a known chain is no longer laneless.
A key that was retired before the kept state, one that was put back or retired again since, and one that was added while the backup was down were all right.

## What is left

A key is still overlooked if the kept state is older than the key, no configuration lists it, and no signer that was told of it is heard. That takes a rollback of every store, or a restore that was told to stop early, together with the loss of those signers.
A chain that is newer than the kept state is followed from its head, so its lanes are unwatched and their trades are not found. Nor are those of a key that was put back and retired again, if no witness notices the rollback.
Both need `--accept-unwatched`, and neither can follow a full restore.
A lost history of version 5 did not wait for its backup.
