# Bug 1130: beside a large watch, every watch silently lost owed subjects

**Fixed from version 9.** An independent tester, a model, found it.

**How it showed.** One watch had 401,000 subjects. In a small one beside it, a closed subject opened with no event, and a reorg undid the closing of two others. All three were owed, and none was asked about again. Nothing warned.

**Cause.** From 400,000 subjects a shard forgot every closed one that had no run at once, whatever its watch, and even if its closing was not final. Closed subjects count towards that, so a venue with many past orders gets there on its first day.

**Fix.** That rule is gone. A shard keeps closed subjects for their day until it is full, at 500,000. Each new subject then pushes out one, from the largest watch that has any to give, and the one that has been closed for longest goes first.
A watch's new closed subject never pushes out one of its own whose closing is not final, since old logs name any number of those. A watch with less than an even share of the room counts a forgotten closed subject as `dropped`, which warns.

**Cost.** A large watch's round has up to a quarter more subjects. Once a shard is full, reading old logs writes a row for each closed subject, where it wrote none. The index of closed subjects takes about 60 bytes each.

**What is left** is the stated limit. In a full shard, a watch with over its share keeps closed subjects for less than a day.

**Test.** `TestAFullShardForgetsOnlyTheOldestClosedSubjectsOfItsLargeWatch` fails without the fix.
