# Bug 44: a delayed change without a version could undo a later pause

**Found by** a model that read the manual and the journal, which admitted it.

**How it showed.** In a unit test: a resume with no `settings_version` that arrived after a pause got 200, and the chain was active.

**Cause.** Such a request is the same bytes whether it is late or fresh. The executor noticed only its own pauses. [Settings' versions](settings-versions.md) had rejected requiring one, to spare released programs.

**Fix.** No rule can tell the two apart, so a request without a version may only tighten. Loosening the mode, or raising or removing a ceiling, gets 409 `version_required`. So does a shard whose part of the version is unknown. A pause still needs nothing.

**Test.** `TestALateChangeWithoutAVersionLoosensNothing`, which failed first.

**On real processes.** There was no case to rerun. The released `kestrel set` paused and resumed a chain on this build, and the new one did so on the release.

**Cost.** A script that resumes with a bare `PATCH` must read the version first. One tester's load did so, and was changed.

## What is left

**No fix is possible.** A late pause without a version can stop what was resumed since. It is the same bytes as a fresh pause, so either both act or neither does, and an emergency pause by a released script must act. Orders wait, `status` shows the pause, and any that expire meanwhile fail.
From version 6 that is a stated limit, under the [rule of positions](bug-12-late-prefix-cancel.md#the-rule-of-version-6), and no longer a known issue. `TestAPauseWithoutAVersionAlwaysWorks` replaced the open test.
