# Bug 610: stops that sifts cannot judge trade far later than in version 7

**Fixed** for books of a few hundred, before any release. An independent tester, a model, found it.

**How it showed.** Five stops became able to run beside 100 or 300 stale ones of their kind. One run each:

| What misleads a [sift](blocked-stops.md#when-sifts-are-wrong) | Version 7 | Before | After |
|---|---|---|---|
| The venue refuses a sender with code | 3.4 s | 39 s | 1.5 s |
| A precondition writes, as a quoter does | 1.9 s | 37 s | 1.9 s |
| A postcondition is false | 2.1 s | 21 s | 1.5 s |
| One key of four gets a role back, for all 25 stops | 0.5 s | 12 s | 0.5 to 0.7 s in three runs, and 13.5 s before senders were preferred |

**Cause.** Only checks can wake such stops. They got four a second, or one if the sift gave a revert of its own making.

**Fix.** A revert that no check has seen now makes a stop opaque, and opaque stops get up to 64 checks a second, each one every 3 s. Checks outside the queue report their failures, so stops whose error has truly changed soon go back to one a second.
A precondition whose call reverts as it did in the check is a gate, or a book of closed positions could take that rate for ever. A sift tries up to four senders, and prefers those that have just signed for the function.

**What is left** is [bug 611](bug-611-a-large-book-that-sifts-misjudge.md). Beyond about 200 opaque stops the wait grows by a second for each 64, and more behind a quota. A role that comes back with no move of the price waits for the slow round.

**Tests.** `TestStopsWhoseSiftsRevertAsNoCheckHasAreSoonChecked` and `TestStopsThatComeToRevertInAnotherWayGetFewChecksAgain`. The gate of a reverting precondition has no test of its own.
