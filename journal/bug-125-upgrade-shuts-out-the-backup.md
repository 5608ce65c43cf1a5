# Bug 125: an upgrade shut out a backup of the old build

**Found by** an independent tester, a model, by reading.

**How it showed.** With every node on the next build and the backup on this one, `kestrel upgrade --dry-run` said that the version could be raised. Stores refuse a build that is older than the shard, so the backup would have stopped, with only `backup_late` to show it.

**Cause.** The leader asked the stores, executors and signers. The backup has no session, and sends no reports.

**Fix.** A store notes the version of the backup's last request. While that is too old and under 5 s past, it refuses the upgrade and names the backup. The backup asks every store each second, so any leader knows.
One that is stopped holds nothing up, and is told to upgrade when it starts.

**Test.** `TestAnUpgradeWaitsForABackupThatItWouldShutOut` runs on real processes, and fails without the fix.

**Cost.** None.
