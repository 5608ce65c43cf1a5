# Bug 860: a mended allow list left runs cancelled for five minutes

An independent tester, a model, found it.

**What happened.** A slip took a function off the allow list for some seconds. The runs were cancelled as no longer owed, and came back only with the slow round.

**Why.** An order that is refused counted as none, and nothing asked about `invalid` subjects.

**The mend.** The leader asks about them when the follower's file or the prevailing one changes, and with each new follower. From version 9 an unsigned run of the refused version is kept, and a cancellation names the refusal. A signed run still gets its no-op, since a refused answer does not show whether its terms stand. Retries on a timer were rejected: an expiry that always lies in the past has new terms at each block, and would never back off.

**A fault of the mend.** Another tester, a model, had traders set their stops' expiry to now. Those subjects were `invalid`, so their runs were kept for ever, and crowded out one that was owed. No reload mends an expiry, so such a run is cancelled once that answer is final, as before.

A third set the expiry before the order's start, which is refused before the ledger sees any expiry. The cause was that `invalid` did not say whether the file or the order was at fault. A refused answer now keeps its order if that is well formed, and a run waits only for such an order that has not expired. A new kind of answer was rejected, since the release would read it as `unresolved`. The cost is that the log holds those orders.

**Tests.** `TestARunWhoseOrderNoReloadCanMendGivesUpItsRoomOnceThatIsFinal`, `TestARunOutlastsFinalityOnlyIfItsRefusedOrderIsWellFormed`, `TestARunWhoseTraderHasExpiredItGivesUpItsRoomOnceThatIsFinal`, `TestAnInvalidSubjectIsAskedAboutAfterAReloadOrAnElection` and `TestARunWhoseOrderIsRefusedWaitsUnsignedUntilThatIsAllowed`.
