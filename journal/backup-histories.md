# A backup's histories

## Problem

An outside check of 61c641e restored from a stale copy, ran on, and lost the stores again. The next restore took the newest series without asking, although the one before
had orders that it lacked, and printed a time later than the failure. A rehearsal that backed up to the same target became production's default, and two series got one number.
A volume that was unmounted for 6 s left a gap for 3 minutes under `healthy`. A changed target was logged as reloaded and ignored, and a new key opened no base.

All of it came from one belief: that the newest series on the shelf is the shard's, and holds all that came before.

## Knowing a series' parent

The backup has no secret key, so it knows only names and what the stores tell it.

| Option | Verdict |
|---|---|
| Compare indexes | A series starts when the backup connects, which may be far past the point where the histories parted. Not built. |
| Have `restore` compare the ledgers' lists of terms | It needs no change of format, but every restore and every `verify` would rebuild every series. Not built. |
| Put the parent in the series' folder name | An older `restore` would take the new series for foreign, and restore an old one. Not built. |
| **A label beside the series, from a note that `restore` leaves in the state** | Chosen. Bases and logs keep their names, and each build reads the other's. |

The note is one key beside the ledger's tables, so it needs no version, and reaches the other stores in their copy of the state. A series replaces its parent only if it starts at or
after the parent's end. Whenever the parent is not known, none is named, and the restore asks. That is the price for series of version 3 from before and after a restore.

The label also reserves the number: write it, list the labels, and withdraw if another has the same. A conditional write would be simpler, but not every S3 store has one.
It holds a digest of the recipients, so a new key begins a new series, with a base that the key opens.

The writer used to refuse stores of an older generation than the shelf's newest. After a rehearsal that stopped production's backup at its next restart. It now looks for the
series whose last entry the stores hold.

## The time of the newest order

The last entry's time is only when the leader last did something, and a restored shard that nobody recovers goes on writing. The last `Submit` in the log is no better, since
a recovery refuses those. So where histories fork, `restore` rebuilds each and asks its ledger. That costs a restore for each history, and works for old series too.

## A target that goes away

A mount point without its volume is an empty directory, and the writer made new folders in it. Healing at once, with a new base, would have reported a healthy backup that lay
on the wrong disk, and vanished again at the remount. So the writer looks for its label before each write, and waits if that and its base are both gone. The stores' logs then
cover the outage, and no base is needed. The price is that a target which was emptied on purpose needs a restart of the backup. The warning says so, and comes at once.

## What went wrong

- The label was empty at first, and the S3 emulator refused it for want of a content length.
- The note's first key sorted after every table. Pebble's flush then failed with "output table has no keys", because the rule that cuts files at table borders has no border there.
