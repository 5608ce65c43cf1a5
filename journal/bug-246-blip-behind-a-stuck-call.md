# Bug 246: stops behind a stuck call were given up on one false reading

Found by an independent tester, a model. Five fired stops had waited for over a minute behind a call that miners shunned. While that one's no-op was on its way, the pool lost them, and their trigger was false for 1.5 s. All five got no-ops at once, and with a `rearm` of 0 failed as `unincludable`.

A failed precondition gave a waiting call 5 s of grace. A false trigger, an unmined call of its tag and a failing source barred it by another path, which gave none. All now go through `Slot.Fail`, which starts the grace.
If the trigger stays false, the try is [`delayed`](blame.md), and the stop rests again.

The test is `TestAStopBehindAStuckCallOutlastsABlipOfItsTrigger`. The tester's case now confirms all five stops. The judges had allowed any call whose check did not surely pass to be `unincludable`. They now require that it stood first.

A call that stays barred may get its no-op up to 5 s later than before.
