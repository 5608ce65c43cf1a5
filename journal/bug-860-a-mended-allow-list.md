# Bug 860: a mended allow list left runs cancelled for five minutes

An independent tester, a model, found it.

**What happened.** A slip took a function off the allow list for some seconds. The runs were cancelled as no longer owed, and came back only with the slow round.

**Why.** An order that is refused counted as none, and nothing asked about `invalid` subjects.

**The mend.** The leader asks about them when the follower's file or the prevailing one changes, and with each new follower. From version 9 an unsigned run of the refused version is kept, and a cancellation names the refusal. A signed run still gets its no-op, since a refused answer does not show whether its terms stand. Retries on a timer were rejected: an expiry that always lies in the past has new terms at each block, and would never back off.

**Tests.** `TestAnInvalidSubjectIsAskedAboutAfterAReloadOrAnElection` and `TestARunWhoseOrderIsRefusedWaitsUnsignedUntilThatIsAllowed`.
