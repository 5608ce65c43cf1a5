# Bug 11: after a restore, fills were posted again under new webhook IDs

**Found by** an independent tester, a model.

**How it showed.** A receiver that dropped repeated IDs, as the manual says, booked 70 to 95 of about 750 fills twice. They had ended in the lost history, and ended again.

**Cause.** The ID was the event's number, and a new generation numbers its events anew.

**Fix.** An end's ID is a hash of the cluster, the first key, the state and the successor. It has the first key because a successor's lost fill is adopted under that. It has no transaction hash, because
an adoption in turn may pair equal slices otherwise than the lost history did. Other events keep their numbers, since a reorg can rightly repeat them.

Two builds must give one event the same ID, or a failover during the upgrade would book twice. Asking the cluster's version is not enough: an event posted just before the raise can be repeated after it.
So the ledger marks each event from version 5 on (`Event.Owner`), and only a marked one gets the new ID.

**Tests.** `TestAnEndThatComesAgainAfterARestoreHasTheSameID`, which failed first, `TestAnEventOfVersion4KeepsTheIDThatItsBuildGivesIt` and `TestAnEventNamesItsOwnerFromVersion5`.

**On real processes.** 0 of 725 fills were booked twice after a restore, and 0 of 735 in the control.

**Cost.** A byte in each event. It needs version 5, and a backup taken since. A receiver must keep IDs for as long as backups are kept.
