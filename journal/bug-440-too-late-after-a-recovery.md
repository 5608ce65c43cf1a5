# Bug 440: `too_late` is not final for a try that outlasts a recovery

**Found** while fixing [bug 433](bug-433-too-late-was-not-final.md). **Open**, beyond the fault model.

An operator can end a recovery though a lane could not be fenced. An order that the restored state shows as signed there answers revisions with `too_late`. Once its try is void it is held, and a late copy of such a revision is saved.

The ledger leaves this refusal unrecorded on purpose. The lost history may have accepted that very revision, and only its replay frees the held order. With a record, the order would stay held until its client made up a higher one.

**Not built:** answering 504 `recovering` instead. That would be true, but the clients' `replay` would then not return for as long as the lane is stuck.

`TestOpenBug440TooLateIsFinalForATryThatOutlastsARecovery` shows it.
