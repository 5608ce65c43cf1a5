# Bug 245: signers signed carriers above `max_gas`

**Found** by an independent tester, a model. With `max_gas = 2000000`, carriers had 2,915,658 gas. The manual gives that setting for chains with two sizes of block, and a lane stuck when small ones came.

**Cause.** A carrier has a limit of its own, the larger of `max_gas` and 16,777,216.

**Eased.** The leader cuts batches so that their members use at most about half of `max_gas`. The tester's case passes. But a member's own headroom can still take a carrier over, and signers allow that.
`TestOpenBug245NoCarrierHasMoreThanMaxGas` shows it.

**Tried and undone.** The commit "Hold carriers to max_gas" also made signers and lanes enforce it. Another independent tester, a model, broke that twice, with `max_gas = 2000000`.

- A condition's default gas is an eighth of a carrier's at most. It fell to 250,000, so a resting stop whose view needs 300,000 could no longer trade.
- In a rolling upgrade, new signers refused the carriers of old lanes, and 0 of 60 orders ran in 45 s.

A disarmed stop is worse than a late carrier. A whole fix must keep open orders' allowances, fit calls that need nearly all of `max_gas`, and have signers wait until no old lane is left.
