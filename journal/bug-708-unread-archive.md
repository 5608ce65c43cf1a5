# Bug 708: nothing read the archive back

**Found by** an independent tester, a model, before retention existed. **Fixed.**

**How it showed.** With one bit of a past day's file flipped, no pass, no warning and no `backup verify` said so. A file that was cut to nothing was written again as if it had never been there, without the lines that only it had.

**Cause.** A pass knows a file by its size, and took a size of zero for no file.

**Fix.** `backup verify` reads every file. With retention, a pass reads back what it writes, and reads a day whole before any of its orders shrinks. An empty file is damaged.
A day whose orders have all shrunk still has one copy, so the manual asks for a second.

**Tests.** `TestAFlippedBitIsNamedAndNoOrderShrinksOnIt`, `TestADayThatCannotBeReadIsNotWrittenOver`.
