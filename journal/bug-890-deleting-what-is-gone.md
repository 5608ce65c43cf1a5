# Bug 890: a 404 for a repeated deletion stopped pruning

**Found by** an independent tester, a model, from public reports on Google's storage. **Fixed.**

**How it showed.** A deletion was done, and answered with 500. Its repeat got 404, and old objects stayed.

**Cause.** Pruning stopped at any error. S3 itself answers 204 there.

**Fix.** Deleting what is gone has succeeded. That costs nothing.

**Tests.** `TestDeletingWhatIsGoneSucceeds`. The bucket of `TestTheBackupGoesOnWhileAnyStoreHasMore` answers so too, and goes on listing what was deleted.
