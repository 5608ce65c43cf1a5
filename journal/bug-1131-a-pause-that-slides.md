# Bug 1131: after eight trades, a subject's pause lasted until finality

**Fixed from version 9.** An independent tester, a model, found it.

**How it showed.** A subject needed nine trades, and its resolver gave a moving expiry. The ninth was to wait 15 s, and waited 136 s, until all eight were final. That would be 13 minutes on Ethereum. A borrower could do the same with dust.

**Cause.** Nothing held the time of a trade that was not final, so the pause counted from when the terms had last changed. Each new answer began it again. So did the finality of each earlier run, even on fixed terms.

**Fix.** A run notes when an answer first found that it had succeeded. The pause counts from the newest such time, and so does the hour in which trades are counted.

**Cost.** One more stored field for each open run.

**Test.** `TestNeitherNewTermsNorFinalityBeginAPauseAfterManyTradesAgain` fails without the fix.
