# Bug 1132: after a watch was removed and added again, a subject showed `armed` while it could not trade

**Fixed from version 9.** An independent tester, a model, found it.

**How it showed.** A run was signed when its watch was removed, and got a no-op. The watch was added again. The subject's new run stayed queued until that no-op was final, and the subject showed `armed` throughout.

**Cause.** A removal forgets the subject's record, and so its open runs. The new run still waits for the old one, as it must.

**Fix.** A new run already passes over the keys that its subject has used. Those that have not ended now join the record, so the subject shows that it waits, as it would have without the removal. The wait itself is the same.

**Test.** `TestASubjectIsNotArmedWhileItWaitsForARunOfARemovedWatch` fails without the fix.
