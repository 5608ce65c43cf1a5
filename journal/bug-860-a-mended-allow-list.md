# Bug 860: a mended allow list left runs cancelled for five minutes

An independent tester, a model, found it.

**What happened.** A slip took a function off the allow list for some seconds. The runs were cancelled as no longer owed, and came back only with the slow round.

**Why.** An order that is refused counted as none, and nothing asked about `invalid` subjects.

**The mend.** The leader asks about them when the follower's file or the prevailing one changes, and with each new follower. From version 9 an unsigned run of the refused version is kept, and a cancellation names the refusal. A signed run still gets its no-op, since a refused answer does not show whether its terms stand. Retries on a timer were rejected: an expiry that always lies in the past has new terms at each block, and would never back off.

**A fault of the mend.** Another tester, a model, had traders set their stops' expiry to now. Those subjects were `invalid`, so their runs were kept for ever, and crowded out one that was owed. No reload mends an expiry, so such a run is cancelled once that answer is final, as before.

**Tests.** `TestARunWhoseTraderHasExpiredItGivesUpItsRoomOnceThatIsFinal`, `TestAnInvalidSubjectIsAskedAboutAfterAReloadOrAnElection` and `TestARunWhoseOrderIsRefusedWaitsUnsignedUntilThatIsAllowed`.
