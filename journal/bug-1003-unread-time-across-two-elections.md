# Bug 1003: a story counts a moment too much as unread

**Fixed.** The simulation found it, in one of 3,000 new seeds at 413fea11.

**How it shows.** In seed 208001257 a stop fires just after two elections, 0.35 s apart. Its story says that its trigger was unread for 307 ms, where the judge allows 300. That is the judge's slack, so it had seen no lull at all.

**Cause.** The stores had been away for 5.3 s, and the first reading after that was ten blocks of 500 ms on. That is just too few to count as an outage. [Bug 891's fix](bug-891-outages-that-stories-left-out.md) takes a late reading of few blocks for one that may have waited for a paused leader, so the silence went on in the ledger. The next leader counted it up to its own first reading.

**Fix.** A late reading is doubted only if its blocks leave over one block's time unexplained. This one left 0.3 s.

**What it does not change.** If a reading is rightly doubted and its leader falls before the next, the silence still runs up to the new leader's first.

**Test.** `TestAReadingThatIsUpToDateEndsASilenceThroughAnElection` plays that seed, and failed without the fix. A later change may make the seed draw another run. The judge is as it was.
