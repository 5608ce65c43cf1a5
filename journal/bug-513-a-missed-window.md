# Bug 513: a stop-limit that can trade for three blocks is not checked in them

**Fixed.** An independent tester, a model, found it at 713c57ee.

**How it showed.** A stop had reverted for 45 s. The price was then inside its limit for three blocks, and it did not fill.

**Cause.** A stop that kept failing rested for up to 5 s between checks, whatever its trigger read.

**Fix.** A [blocked stop](blocked-stops.md) is tried again whenever its trigger's value changes. In a large book that takes a pass over all whose triggers have changed, so a short window can still be missed there.

**Test.** `TestAStopThatCanRunForThreeBlocksRunsInThem`, plain and guarded, at five phases of the slow round.
