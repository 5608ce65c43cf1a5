# Bug 355: an order that could not go held its tag for a finality

**Found** by [the judge of waits](every-wait-ends.md), in 16 of its first 800 seeds. Sound exclusive orders, stops among them, waited behind one that needed a finality to change its address or route. That one's `max_fee` was too low, or its trigger was false again.

**Cause.** An order that waits for finality keeps its place, and has no check meanwhile. So its own reasons to wait showed only afterwards.

**Fix,** in `schedule/holding.go`. One whose `max_fee` is short of its likely gas leaves the row. That is a guess, so it looks again each second, and gets a real check once its tag is final.
A stop that holds up others has its trigger cross-checked every 2 s, or every block if that is longer, and rests if it is false.

**Test.** `TestAnOrderThatCouldNotGoAnywayDoesNotHoldItsTagUntilFinality` fails without the fix, and the 16 seeds pass. It was not tried on real processes.

**Cost.** At most 16 such cross-checks in each period on a chain, from spare quota. An order whose precondition or call would fail still holds its row until its check.
