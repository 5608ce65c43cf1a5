# Bug 222: orders were confirmed with no trade where nodes cap a simulation's gas

**Found** by an independent tester, a model, on an unchanged geth with `--rpc.gascap 2500000`. The venue skips its work under 3,000,000 gas. Ten of ten orders were signed with 248,808 gas, and confirmed with no trade.

**Cause.** A gas trial takes two equal runs as proof, one of them with all the gas there is. A node cuts that run to its own cap, and says nothing.

**Fix, for plain orders and fee bumps.** Each `eth_simulateV1` already began with a call of Kestrel's own code, which shows the base fee. That call now asks for all the gas, and returns what it found.
If that is less, the endpoint counts as not serving the method, for both runs. The rule for that was there already: other endpoints make the trial, or the call gets all of `max_gas`, and `status` warns.
Testing each endpoint once at the start would have missed a balancer with unequal nodes.

**Fix, for guarded orders.** These had the opposite fault. The guard makes no call without its whole limit, so they waited until they expired, where a plain one trades.
Now the first member's next check runs it several times in one carrier, each time with half as much gas again. It is judged by the first run that passes, or the last that the node reaches, and is given all the gas. The other members without a limit then ride alone.

I first judged it by its one run with 1,000,000 gas. Another independent tester, a model, broke that twice. A venue that wants 2,000,000 failed a sound order. And the function's next order inherited the large limit, so it had no smaller run and waited. Both cases pass now.

**Tests.** `TestANodeThatCutsARunsGasInSilenceShowsNoLimit`, on geth, and `TestANodesCapOnGasChangesNoMembersEnd`, on the real guard, failed first. In the tester's case ten of ten now trade, plain and guarded.

**Why no judge saw it.** The simulation's capped nodes give an error. None cut gas in silence.

**Cost.** No further call for a plain order, and one in the cross-check of a guarded order without a limit. Behind a cap, that order can take a second check. Behind caps under `max_gas`, such orders reserve all of it, so a block takes few of them.

**A member's own limit.** A guarded order whose `gas_limit` was above the cap still waited, where a plain one trades. It now gets the same ladder, up to its own limit, and is signed with that limit.
The guard also fails to reach a member whose own conditions leave too little, and that must not pass for a cap. So the ladder measures what it uses, and it is signed only if a whole carrier has room.
`TestAMemberWhoseOwnLimitIsAboveTheNodesCapIsJudged` was the expected failure. It allows the second check that a ladder takes.
On real processes, with a cap of 10,000,000 and limits of 12,000,000, three of three trade, where none did.

**A finer ladder.** A sound order still failed if its venue demanded over two thirds of the cap. A failure on the last rung that the node reaches is now no verdict. The next check splits the following step into eight.
Reading the cap itself was not built, since endpoints with different caps would disagree on it.
`TestAMemberThatWantsMostOfTheNodesCapIsSigned` was the expected failure, and now goes up to nine tenths of a cap of 10,000,000. It was not run on real processes.
Behind a cap, an order that truly fails takes one more check, which two older tests now allow.

**What was left in version 7.** A guarded order could fail if its venue demanded nearly all of the cap, since the guard and each failed rung use some. With a cap of 10,000,000, a demand of 9,700,000 did. `status` did not warn of a cap that only guarded orders met.

## Version 8: the cap is required

The ladder had been mended three times, and each time a finer case failed. It is gone, and so is the squeezing of a call behind a cap. See [what the guard requires](guard-requirements.md).

**Tests.** The expected failure is now a case of `TestARunThatANodeHasCutShortNeitherFailsNorSignsAMember`. The five tests of the ladder went with it, since they asked for trades behind a cap.

**What was left** is [bug 1009](bug-1009-a-cap-just-over-max-gas.md).
