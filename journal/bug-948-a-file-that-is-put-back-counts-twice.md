# Bug 948: a file that was put back left trades in the archive twice

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A day kept ten trades' lines through a restore ([940](bug-940-a-trade-moves-its-day.md)). Its file was away for one pass, so the lines went to the day of the recovery, and the orders shrank there. Once the file was put back both days had them, for good, and `backup verify` passed.

**Cause.** A file kept a shrunk order's line whatever the day of its end, since that may be the only one. Nothing looked whether it was. So any copy from before an order ended anew could do the same.

**Fix.** Such a line goes once the file of the order's own day has been read to its checksum, and has a line for that key. A day never gives up its own shrunk lines, so two files cannot each rely on the other. While the own day lacks it the line stays, and each pass looks again, since that day may be put back too. `verify` names a file that has second lines.

**Not chosen.** Giving the trade back to its first day would delete the line on the strength of which it shrank, and shrunk lines are counted by the day of their end. Undoing 940 would move trades in every usual recovery.

**Cost.** Such a trade stays on the later day. While a file has the only line of another day's order, each pass reads both, and stops if either is damaged. That line no longer counts towards the shrunk orders of the file that it is in.

**Tests.** `TestATradeThatShrankWhileItsFileWasAwayStandsOnceWhenThatIsPutBack`, with a failure at each call of the target, and `TestAShrunkOrdersLineLeavesAnotherDayOnlyOnceItsOwnDayIsReadWhole`.
