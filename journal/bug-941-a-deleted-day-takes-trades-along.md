# Bug 941: a deleted day took recovered trades out of the archive

**Found by** an independent tester, a model, whose processes had a clock of their own. **Fixed.**

**How it showed.** A file kept the lines of ten trades that a recovery had found on the next day, and was deleted. It was written anew without them, and the day of the recovery went on leaving them out. Nothing warned.

**Cause.** What a day holds depends on what earlier days keep, but only the store's rows made it due again.

**Fix.** Whenever the lines that a day keeps for later ones change, the pass stops there, and every later day is compared again. That also covers a file that is put back.

**Cost.** The later days are read once more. Lines that version 8 has left out in this way come back only if `index.json` is replaced with `{}`.

**Test.** `TestATradeFollowsTheFileThatKeptItAsThatGoesAndComesBack`.
