# Bug 889: a slow copy was thrown away too soon

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A store had copied for 60 s at 2 MB/s when its source went down for 45 s. After 32 s it deleted what it had, where the manual has it wait 90 s.

**Cause.** It worked out the time that it had spent from its bytes and the highest rate of sending.

**Fix.** It measures that time, and keeps it in a file beside the copy, so a restart does not forget it. A try that brings nothing adds nothing.

**Not built.** The files' own dates would need no record, but they would count the days for which the store was switched off.

**Cost.** A source that is gone for good is waited for longer, as the manual always said. A kill forgets the time of one file, and a copy that version 8 began counts from the upgrade.

**Test.** `TestASlowCopyWaitsForItsSourceAsLongAsItHasTaken`.
