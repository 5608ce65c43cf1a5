# Bug 137: some ways of refusing overrides hold every condition

Version 6 replaced what this page describes by [one stated call](stated-calls.md).

**Found by** an independent tester, a model. **Open,** and worse than version 4, which made no such calls. It comes from the fix of [bug 29](bug-29-base-fee-of-conditions.md), which stays, since a false trade is worse than a wait.

**How it showed.** A gateway answered calls with overrides with HTTP 429, or with the result `0x`, and passed all others. Nothing with a condition was signed in the 11 s that were watched. Each was seen once.

**Cause.** A payer stands in only after a refusal. A 429 is taken for a rate limit, and `0x` for the view's own answer. Slow overrides count as a refusal, but not on an endpoint that has lately met its rate limit, where any call may wait.

## What is left

**Not tried,** any of the three, for lack of time. A payer proves less than overrides do, so it must not stand in at every rate limit.
`TestOpenBug137APayerStandsInWhereOnlyOverridesAreRationed` and `TestOpenBug137APayerStandsInWhereOverridesGiveAnEmptyResult` show the first two. The third is known from the code, and has no test of its own.
