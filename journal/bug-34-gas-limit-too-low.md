# Bug 34: orders confirmed with no trade, on a gas limit that was too low (partly open)

**Closed** in version 6. A call with a whole block's gas now gets its no-op in time, and another try: see [one clock](one-clock.md).

Version 6 replaced what this page describes by [one stated call](stated-calls.md).

**Found by** two independent testers, both models. The case of endpoints without `eth_simulateV1` was already in [the journal](gas-limits.md).

**How it showed.** A contract skips its work, and succeeds, when gas is short. Its orders were `confirmed` with no trade in four cases.

| Case | Cause | Now |
|---|---|---|
| A moment's trouble with `eth_simulateV1`: 270 of 270 | Any error with the word "method", or one endpoint's lack of it, turned sizing off for a minute. Any other error did so for one order. | The order waits, and says why. |
| Behind an order that was never signed: 20 of 20 | Sixteen calls shared a simulation, and saw each other's effects. | Each call has its own. |
| A call that needs over half of `max_gas` | So much gas was taken for a chain that charges the limit. | That takes two runs that each use exactly what they were given. The order then waits, and asks for a `gas_limit`. |
| No endpoint has the method | A margin over the estimate was signed. | The call gets all of `max_gas`. |

All four ended in one fallback, the margin over the estimate. The rule is now that a call gets less than all the gas only if its own two runs show that less does the same.

| For endpoints without the method | Verdict |
|---|---|
| Wait until the client gives `gas_limit` | Not built. Every such order would expire. |
| Measure the gas with code at the sender | Not built. That is [a bundle](bug-28-bundles.md), and has its faults. |
| **All of `max_gas`** | Kept. It is the run that the others are compared with. |

A lane that has seen the method work believes that it is gone only after 10 s of failures. Since the fallback is now safe, a mistake there costs only a larger limit.

**Tests.** `TestGasLimits`, `TestEachCallIsSimulatedAlone`, `TestOrdersWaitOutAMomentsTroubleWithSimulations` and `TestACallThatCannotBeSimulatedGetsAllTheGas` failed before the fix.
`TestNoLimitIsChosenUntilTheRunsShowOne` came with it. On real processes the testers' cases gave 0 of 300 under each of four faults, 0 of 20 and 0 of 3, and their controls pass.
On anvil with the method refused, 3 of 3 orders made no trade before, and none after.

**Cost.** An order without `gas_limit` costs two simulations on each endpoint, where a batch cost an eighth of one for each order. Without the method, a signer's balance,
an order's `max_fee`, a node's cap on fees and the room in a block must all cover `max_gas`, or the order waits. A chain that charges for the limit and lacks the method charges all of it.
When the method keeps failing, orders wait about 11 s and then go on.

**Broken again, by one wrong endpoint.** Another independent tester, a model, had one endpoint ignore the limit in `eth_simulateV1`. 10 of 10 orders were confirmed with no trade, even beside two honest endpoints.
The endpoints' runs were merged by taking the most gas, and a skipped trade uses less. One endpoint that reported all gas as used also held every order, for a chain that "charges for the whole limit".
Each endpoint's two runs are now held against each other, and a difference on any raises the limit. An order waits for a `gas_limit` only if all report the whole limit as used.
`TestEachEndpointsTwoRunsAreHeldAgainstEachOther` failed first. The tester's cases and control pass on real processes. The cost is that one wrong endpoint can raise a limit to `max_gas`, and is not named for it.

**Where only one of several endpoints has the method,** its word still lowered a limit from `max_gas` to a wide margin, so it could hide a skipped trade. Such a call now gets all of `max_gas`, at the cost above.
`TestOneEndpointsRunsAloneLowerNoGasLimit` failed first. Its runs are still read, since they show a chain that charges for the limit.
The simulation's seed 156 then failed: during a passing fault, `max_gas` put an order past its `max_fee`, and it slept for a minute until fees should fall. Such an order is now tried again as after any unanswered check, and says why it waits.

**Broken again, by the calldata floor.** A third independent tester, a model, gave the call 1,300 bytes, as a signed price has. With honest endpoints, 10 of 10 orders were confirmed with no trade, on the simulator and on anvil.
Under EIP-7623 both runs were charged the floor, so they looked alike. A call whose run with all the gas is charged exactly the floor, on any endpoint, now gets all of `max_gas`. Amsterdam's floor counts too.
Comparing the runs' logs would miss a trade that logs nothing. An access list would lift both runs off today's floor, but Amsterdam's floor charges for that list. Neither was built.
`TestRunsAtTheCalldataFloorLowerNoLimit` failed first, and takes its floors from go-ethereum. The tester's case now trades 10 of 10 on both chains, as does its control. Such calls bear the cost of `max_gas` above.

**A fault of that fallback.** A fourth independent tester, a model, used a chain whose blocks hold less than `max_gas`. Miners take a call only if its whole limit fits, so each block took one.
A lane judged a block's room by the gas used, took the wait for shunning, and gave the call up: 93 of 300 sound orders ended `unincludable`. The release lost none.

A block that has too little left for a call's limit now counts as full for that call. If it mined another of ours, the call is only waiting its turn. `TestACallThatOurOthersLeaveNoRoomForIsNotGivenUp` failed first.
On real processes, 300 of 300 confirm with no no-op, both with one endpoint that lacks the method and at the floor. So do 144 of 144 on Ethereum's model in a surge, after waits of up to 80 s to be signed. The case of the skipped trade still trades 10 of 10.

| A tighter limit | Verdict |
|---|---|
| A quarter of a block | Built, and dropped. It mined all of the tester's orders in time, but a call that skips its work below that limit would be confirmed with no trade. Any share has that fault, since these calls' runs cannot show what less gas does. |
| An access list that lifts both runs off the floor | Not built. It could show a lower limit to be safe, but only at the floor, and not under Amsterdam. |

**Small limits again.** The fallback had cost too much: on blocks of 10 million gas, with endpoints that lack the method, 777 of 900 orders that live 30 s expired, with no warning. Runs can now show a limit in all three cases.

- *At the floor.* Each run carries an access list of unused addresses, whose price lifts it off the floor, and gets that much more gas. I had thought that Amsterdam rules this out. It charges the list's bytes in the floor and in the intrinsic gas alike, so the list still lifts.
  A run that stays under the highest floor, as on a node that ignores the list, lowers no limit.
- *Without the method, or with it on one endpoint.* go-ethereum first runs an estimate with all the gas that it is allowed, and searches from what that run used. So two estimates that allow different gas are equal only if the call did the same with both, and they stand in for the two runs.
  anvil looks for the least gas that does not revert, which shows nothing. Two probes in the same request tell the kinds apart.
- Where neither works, the call still gets all of `max_gas`, and `status` now warns.

| Stand-in for the method | Verdict |
|---|---|
| `eth_createAccessList`, which reports the gas used | Not built. It needs a price and a balance for all the gas, and a provider that drops one optional method drops others. |
| A meter put at the sender or the contract | Not built. The contract can see it, and it needs state overrides. |
| **Two estimates, and a test of the estimator** | Kept |

`TestAGasLimitIsSmallUnlessTheCallSkipsItsWorkWithThat` runs on go-ethereum, with and without Amsterdam, on anvil and on the simulator. It replaces the open test of calls that share a block, which failed until now, and the test of the floor's formula.
`TestEstimatesStandInWhereTooFewEndpointsSimulate` has the lane's part. On real processes 900 of 900 orders trade, a tenth of them gated: with no method, with one endpoint's, and with 3,000 bytes of data. Behind a gateway that also rounds estimates, 775 expire as before, under the warning.

**Broken again, by a guess of mine.** The estimates first ran in the checked block, with 1,000,000 gas of headroom for work that only the coming block has (commit c909667c). I thought that too little could only make a call revert.
An independent tester, a model, had a venue accrue funding once a block and then trade if gas was left: up to 28 of 40 orders were confirmed with no trade. The headroom is gone. The estimates now name the coming block's number and time as overrides,
and the probes differ only if a node honours both. `TestAGasLimitCoversWorkThatOnlyTheComingBlockHas` and `TestEstimatesThatIgnoreTheComingBlockLowerNoLimit` came with that.
On real processes the tester's case trades 80 of 80, and the 900 orders above still all trade, now on limits as small as with the method.

**Cost.** Without the method an order takes two more estimates on each endpoint, and a request two probes. A node that is too old for the method may also be too old for overrides in an estimate, and its calls then get all of `max_gas`.

**The list hides a little gas.** A run with all the gas cannot be given more for its list. The same tester had a call of 16,000 bytes trade only with 16,000,000 gas, and both runs skipped it. The list may now take only a 32nd of the gas,
and a call that needs a longer one gets all of `max_gas`, with a warning. A call that worked only with that last 32nd was still missed.

**A run may have more than a transaction.** I had assumed that it may not. go-ethereum and anvil hold only estimates to that cap, and `eth_simulateV1` can raise its block's gas limit. So a simulated run now gets the list's price on top,
and a list may be of any length. The run with all the gas gets the price twice, since Amsterdam charges more for a list: the test showed that. If a node refuses such a run and serves it within the cap, its runs stay within the cap for a minute.

`TestBallastTakesNoGasFromACallHoweverLarge` failed first in both ways, on go-ethereum with and without Amsterdam, anvil and the simulator. `TestANodeThatRefusesRunsOverTheCapOnGasStillShowsALimit` came with it.
On real processes, on the simulator and on anvil, all 70 of the tester's calls traded, with gates of up to 16,400,000 gas. Calls of 16,000 bytes got 270,000 to 875,000 gas, where they had got 16,777,216.
The cost is a longer request for a large call, and one more request for a run that a node refuses.

My first version learnt of a cap only from the second answer. With endpoints 280 ms away that never came in time, and orders waited 26 s on real processes. They now wait 0.6 s. `TestACapIsLearntThoughTheCheckEndsBeforeTheSecondAnswer` came with that.

## What is left

Where nothing shows a limit, the release signed a margin over the estimate. All of `max_gas` is worse for throughput, and was chosen because the margin confirmed orders with no trade, in silence.

- **Calls whose runs show nothing get all of `max_gas`,** and are mined one to a block. That is where neither `eth_simulateV1` nor go-ethereum's estimates are served, and for over about 9 KB of data where estimates stand in or a node keeps the cap.
  *No fix is possible* from those answers: a contract that skips its work below any chosen limit answers exactly as one that never skips. `TestOpenBug34SmallCallsWhoseRunsShowNothingShareABlock` shows it.
  `eth_createAccessList` might serve some such nodes: *not tried*.
- **If miners really ignore such a call,** it holds its nonce past 60 s. *No fix is possible:* while each block takes another of ours, the blocks are those of a sound call that waits its turn, and giving that up lost 93 of 300 orders.
  `TestOpenBug34AnIgnoredCallWithAWholeBlocksGasIsClearedBesideOurOthers` shows it.
- **Where other senders leave it no room,** it is given up once five times the market's tip has not got it in. *No fix is possible* that also clears an ignored call in 60 s, since the blocks are again the same.
  `TestOpenBug34ASoundCallThatOtherSendersCrowdOutIsNotGivenUp` shows it.
- **A call that works only with the last 32nd of `max_gas`** is still missed where estimates stand in, or a node keeps the cap. *Tried and failed:* the fix above cannot reach those. Without the list, both runs are charged the floor.
  A node that silently cuts a run to a cap of its own hides whatever needs more, too. `TestOpenBug34AnEstimatedRunWithAllTheGasLeavesTheContractAllOfIt` shows it.
