# Bug 454: an exclusive order whose check is never answered holds up its tag

**Open. Found by** a model that read the manual, which admitted it.

**How it shows.** No endpoint answers one order's check, and all would answer the next one's. In the scheduler's test, the next was unsigned after five minutes. It was not run on real processes.

**Cause.** An order keeps its place through an outage, and its own silence looks the same. [Bug 148](bug-148-outage-reorders-a-tag.md) chose that, since outages had reordered tags.

**Tried and undone.** Every silent order stepped aside after a minute, as a stop does. This bug's test then passed. But in the scheduler's rig, four orders of a tag came seven blocks apart in an outage of over 90 s.
They were reordered in 20 of 20 runs, and in none without the change. That can fail a sound order, which is worse than this wait.

**Left to try.** Check the next order without signing it. Let it pass once its checks have been answered for a minute, while the first one's were not. That was not built.

**Test.** `TestOpenBug454AnOrderWhoseCheckIsNeverAnsweredIsPassed` is expected to fail. [The judge of waits](every-wait-ends.md) draws no such order.
