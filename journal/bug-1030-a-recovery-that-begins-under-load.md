# Bug 1030: a recovery that began under load stopped every store

**Fixed, and never released.** An independent tester, a model, found it twenty minutes after its cause had landed.

**How it showed.** `kestrel recover begin` while orders flowed made every store panic, and again at each restart, since the entry was in the log. It did so in three runs of three.

**Cause.** A command's events are now [encoded after it](leader-at-30000.md), and numbered back from the last. Beginning a recovery empties the event log and raises its numbers, in the middle of a command.
The events of that command's earlier operations were still waiting, so they were numbered below the new floor, where there is no page.

**Fix.** They are dropped with the log, as version 8 drops them. That costs nothing. Nothing else resets the events, the queues or the checksum within a command.

**Why I missed it.** I searched for uses of the log's fields, and this line assigns the whole log. The simulation does run the new path, but evidently none of its runs has an event before a recovery's beginning in one entry. It still has none.

**Test.** `TestARecoveryDropsTheEarlierEventsOfItsOwnCommand`. The tester's script passed twice.
