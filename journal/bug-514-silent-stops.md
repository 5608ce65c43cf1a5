# Bug 514: fired stops revert while `status` says healthy

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** 400 fired stops reverted in every check for a minute, at a halted venue. No warning came.

**Cause.** They count as `waiting`, like stops that have not fired.

**Planned.** Count [blocked stops](version-8.md#planned) by cause and age, and warn of them.

**Test.** `TestOpenBug514StopsThatAllRevertRaiseAWarning` is expected to fail.
