# Bug 513: a stop-limit that can trade for three blocks is not checked in them

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** A stop had reverted for 45 s. The price was then inside its limit for three blocks, and it did not fill.

**Cause.** A stop that keeps failing rests for up to 5 s between checks, whatever its trigger reads.

**Planned.** Try a [blocked stop](version-8.md#planned) again whenever its trigger's value changes.

**Test.** `TestOpenBug513AStopThatCanRunForThreeBlocksRunsInThem` is expected to fail.
