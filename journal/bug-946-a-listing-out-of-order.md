# Bug 946: `verify` called a whole backup damaged, on a bucket that lists out of order

**Found by** an independent tester, a model, in the fix of [bug 836](bug-836-a-bucket-that-lists-late.md). **Fixed.**

**How it showed.** Each object was listed 0 to 4 s after it was written. In 6 runs of 15, `verify` said at once that entries were missing. A restore would have advised `--partial`.

**Cause.** A reading waited only for the end that a witness knew of, and not for a gap before the newest log.

**Fix.** It notes the newest log that it sees, and waits up to 30 s for those before it. A running backup leaves a gap near the end of every such listing, so logs beyond a later gap are left out. They are newer than the reading.

**Cost.** On a bucket, a real gap in the newest series is reported 30 s later.

**Test.** `TestAReadingOutlastsAListingThatIsOutOfOrder`.
