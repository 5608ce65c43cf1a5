# Bug 245: signers signed carriers above `max_gas`

**Found** by an independent tester, a model. With `max_gas = 2000000`, carriers had 2,915,658 gas. The manual gives that setting for chains with two sizes of block, and a lane stuck when small ones came.

**Cause.** A carrier has a limit of its own, the larger of `max_gas` and 16,777,216.

**Eased.** The leader cuts batches so that their members use at most about half of `max_gas`. The tester's case passes. But a member's own headroom could still take a carrier over, and signers allowed that.

**Tried and undone.** The commit "Hold carriers to max_gas" also made signers and lanes enforce it. Another independent tester, a model, broke that twice, with `max_gas = 2000000`.

- A condition's default gas is an eighth of a carrier's at most. It fell to 250,000, so a resting stop whose view needs 300,000 could no longer trade.
- In a rolling upgrade, new signers refused the carriers of old lanes, and 0 of 60 orders ran in 45 s.

A disarmed stop is worse than a late carrier. A whole fix must keep open orders' allowances, fit calls that need nearly all of `max_gas`, and have signers wait until no old lane is left.

## The fix

The first fix lowered the gas with which members are *judged*. That is now left alone, so every order has the allowances that it had. `max_gas` bounds only what is signed.

- A batch is cut until it fits. Calls and views first try half of `max_gas`, so that a low one leaves room for company. One that needs more gets it in its next check.
- A member that does not fit by itself rides alone. Its next check runs it within `max_gas` in nine ways, from all the gas for its call to an eighth, with the rest for its conditions. It is signed in the first way that uses the same gas as with its whole limits.
- If none does, it needs more than `max_gas`. It waits and says so, as a plain call would.

Signers enforce the limit from version 7, which the leader tells them, since no old lane is left then. Until then an order that fits in no way is signed as before.
From version 7 the ledger also lets a lone member have less than its `gas_limit`. Refusing such a limit at the API was the other way, but it would disarm stops that are open.

**Tests.** `TestNoCarrierHasMoreThanMaxGas` was the expected failure, and has five more cases on the real guard. `TestABatchIsCutToMaxGas` and `TestAMemberThatWouldSkipItsWorkWithinMaxGasWaitsAndSaysWhy` are new, and the signer's test has the limit.
On real processes the first case's largest carrier has 776,574 gas. The stop with a dear view trades, also with a `gas_limit` of all of `max_gas`, and so do 60 of 60 orders beside old lanes.

**A fault of this fix.** Behind a node's cap no run reaches the call, so I gave it three quarters unseen. An independent tester, a model, had a stop `confirmed` with no trade that way.
It now gets the first way in which its conditions can be read, as `TestBehindANodesCapASqueezedCallGetsAllThatItsConditionsLeave` shows. A venue that wants more than that still skips its work, as it would for a plain call that wants more than `max_gas`.

**A fault of that mend.** It asked only whether each condition fits its own limit, and not what they use together. Another independent tester, a model, gave a stop four preconditions of 150,000 gas, with `max_gas = 4000000` and a cap of 2,500,000.
The guard then had less than the call's limit, so the stop paid for 9 skips in 25 s and never traded. My test had only one condition, whose limit was what the call left.

The guard's record of the capped run says what the conditions used. The call is now cut to what they and the updates leave. If that is less than the call was seen to use, the order waits and says why; no test covers that branch.
I did not subtract all that the member uses, since that counts the call twice. Nor did I step to the next of the nine ways, which takes more from the call than it must. The cut costs no further call.

`TestBehindANodesCapASqueezedCallLeavesWhatAllItsConditionsUse` failed in all three cases before. On real processes the stop trades at its first try, with 3,078,587 gas at the venue. The earlier tester's case and its variants still trade.

**Why no judge saw it.** No simulation lowers `max_gas`, and the signer's own test took a carrier of four times as much for sound.

**Cost.** None by default. Under a lowered `max_gas`, a lone member's second check takes nine or ten more calls. The guard takes about 3% and 100,000 gas, so a call that needs more than the rest runs only without it.
So does an order whose stated `view_gas` does not fit. Under about 1,200,000, members with an update call ride alone unless that has a `gas_limit`. A larger carrier that is unmined when the version is raised gets no fee bump.
