# Bug 103: a receiver behind a rate limit got mostly repeats

**Found by** an independent tester, a model.

**How it showed.** With a limit of 50 a second, 849 of 1,700 ends were not posted after 70 s, and 2,789 of 3,490 messages were repeats.

**Cause.** Fresh posts starved those that had backed off. After 10 s the page was sent again from its first gap.

**Fix.** The courier of [bug 65](bug-65-refused-webhook-event.md) remembers what was taken, and keeps its turn while anything is. It halves its window at a failure, and lets fresh and failed keys take turns.

**Test.** `TestAReceiverBehindARateLimitCatchesUpWithoutRepeats`, on simulated time. It tests the new code, so it could not be run before the fix. It first failed with 15 events owed after 30 s. I guessed that it needed longer and gave it 40 s, and 8 were still owed:
a 429 had lengthened its key's back-off to seconds. A 429 now does not. The test has its 30 s again.

**On real processes.** All 1,700 ends were posted, with no repeat, as in the control.

**Cost.** That of bug 65.
