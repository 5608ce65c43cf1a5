# Bug 514: fired stops revert while `status` says healthy

**Fixed.** An independent tester, a model, found it at 713c57ee.

**How it showed.** 400 fired stops reverted in every check for a minute, at a halted venue. No warning came.

**Cause.** They counted as `waiting`, like stops that have not fired.

**Fix.** `status` and the metrics count [blocked stops](blocked-stops.md#the-alarm) by cause and age, and `stops_blocked` pages.

**Tests.** `TestStopsThatAllRevertRaiseAWarning` and `TestOnlyManyRevertsOrARunOfThemRaiseTheAlarm`.
