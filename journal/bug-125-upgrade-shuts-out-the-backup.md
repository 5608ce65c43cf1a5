# Bug 125: an upgrade shut out a backup of the old build

**Found by** an independent tester, a model, by reading.

**How it showed.** With every node on the next build and the backup on this one, `kestrel upgrade --dry-run` said that the version could be raised. Stores refuse a build that is older than the shard, so the backup would have stopped, with only `backup_late` to show it.

**Cause.** The leader asked the stores, executors and signers. The backup has no session, and sends no reports.

**Fix.** A store notes the version of the backup's last request. While that is too old and recent, it refuses the upgrade and names the backup. The backup asks every store each second, so any leader knows.
One that is stopped is told to upgrade when it starts.

**Test.** `TestAnUpgradeWaitsForABackupThatItWouldShutOut` runs on real processes, and fails without the fix.

## Beside a slow target

An independent tester, a model, raised the version while the old backup waited 12 s for its bucket. "Recent" meant 5 s, but a backup asks only between its steps, and one step can wait 20 s twice.
It now means a minute. A store that has a backup configured counts its own start as such a request, since it may have started during that wait.

`TestAnOldBackupThatWaitsForItsTargetBarsAnUpgrade` failed first. On processes the tester's case was then refused, as its control was.

**Cost.** With the backup stopped, an upgrade waits up to a minute, and says how long. A backup that is silent for longer, as when it is frozen, is taken for stopped.
