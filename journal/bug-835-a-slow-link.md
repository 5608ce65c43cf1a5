# Bug 835: over a slow link, one burst stopped the backup

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A burst left 16 MiB of log to catch up, over 10 Mbit/s to the stores or 4 Mbit/s to the bucket. The backup tried the same bytes for ever.

**Cause.** Reading a log had 10 s, and writing it 20 s, whatever its size. What had been read was thrown away.

**Fix.** A transfer fails only when it stands still.

- A store has 10 s to answer, and 5 s for each chunk, or 30 s once the others have had their turn. Entries that came before a failure are written.
- After 5 s a read ends at the next entry, and that store goes behind its equals for 60 polls. Without that, one store behind a slow link would hold the backup to its pace, which the old limit prevented.
- An upload shows progress only as it fills the buffers on its way. So it first gets the time to empty them at 256 KiB/s, and each further try twice that, down to 8 KiB/s. The library's own minute for a reply is off for uploads.
- Bases, parts and the archive's days had a least rate of 256 KiB/s, and a pass of the archive had six hours in all. They now follow the same rule.

**What failed.** Giving every store 30 s at once let one that hangs stop the backup for half of each minute.
With objects as large as before, the bucket's case was still 106 s behind. An object of 16 MiB took 33 s there, and a restart threw most of one away. An object now holds about 4 MiB.

**Cost.** Catching up takes four times as many uploads. An upload of 4 MiB to a bucket that hangs is tried for about 20 minutes before its error is logged, though `backup_late` shows after 15 s as before.

**Tests.** `TestTheBackupGoesOnWhileAnyStoreHasMore`, with slow and breaking links, `TestAnUploadThatStandsStillFails` and `TestAFailedUploadWastesLittleOfALongLog`.
