# Bug 40: a failed check was never confirmed, so its order stayed live

Version 6 replaced what this page describes by [one stated call](stated-calls.md).

**Found by** independent testers, which were models.

| Case | Cause | Now |
|---|---|---|
| Nethermind up to 1.33 | Its message has a full stop that ours lacked, and 1.33 gives the reason with no word for a revert. | Its code for calls that ran is a revert, unless gas or the balance ran out. |
| Hardhat 2 | Its words were not listed. | They are. It has not been run. |
| A URL with "execution" in it | Errors were matched after the URL's parts had been blanked. | They are matched before that, since the fix of bug 18. |
| Estimates that need a sender | The canaries' estimates named none. | They name a keyless address. |

`TestNethermindsAndHardhatsRevertsAreRecognised` and `TestARevertIsConfirmedWhereEstimatesNeedASender` failed before the fix. The testers' cases for Nethermind and the URL pass on real processes, and so do their controls.
The nodes' words there come from mocks.

**An endpoint that refuses the venue's contract** is now named in an urgent warning, and counts as missing. With two endpoints the order can then neither fail nor be signed, as in any
outage of one. In the tester's case it stayed `queued` after the price had moved. Once the endpoint is mended, it is judged on the state of that time.

## "Internal error"

Hardhat 3.1.9 words every revert so, and Besu an estimate that meets an invalid opcode. A node in trouble uses the same code and words, and `TestAnInternalErrorFailsOnlyAnOrderWhoseLimitIsTooLow`
demands that such trouble fails no order. So no rule on the words can do both.

**Fix.** Such a call is run again by code that a state override puts at its own sender, and that returns whether the call succeeded. A node in trouble cannot give that result.
A contract can see that code, so the run never passes a call. It only turns the error into a revert, which then needs the usual repeats and cross-check. A run that uses up a node's low cap on gas shows nothing.

I also thought of believing the words wherever the failing canary gets the same. That would fail an order on a node that has trouble with only that contract's state, and was not built.

**Tests.** `TestARevertThatIsCalledAnInternalErrorIsConfirmed` puts go-ethereum behind a gateway that rewords its errors, and fails without the fix. The earlier pin had a mock that gave the error for every call.
That is a node in trouble, and `TestAnInternalErrorForEveryCallIsNoRevert` now demands the opposite of it.

**On real processes,** with Hardhat 3.1.9: a revert with and without `gas_limit`, an invalid opcode and a precondition that reverts all stayed `queued` before, and all fail now. A sound order confirms.
My first version missed the precondition, because Hardhat has its own default sender. Besu has not been run.

**Two faults of that fix,** found by an independent tester, a model. A contract that refuses senders with code failed the relayed run, so a node's passing trouble with estimates failed 10 of 10 sound orders. An estimate's error now counts only if a plain call fails too.
Trouble with both plain calls and estimates of such a contract, while relayed calls run, still failed its orders, until the wrapper below. And a URL with "internal" in its path had the words redacted, which turned the fix off.
`TestAnInternalErrorForAnEstimateIsNoRevertIfThePlainCallPasses` and `TestAnInternalErrorIsKnownWhateverTheURLHolds` failed first. On real processes the 10 orders confirm, and the revert behind such a URL ends its order.

**The wrapper.** The call must now also fail from its plain sender. An override moves the contract's code elsewhere, and puts in its place a wrapper that delegates to it and returns whether it succeeded.
The contract sees its own address, storage and caller, and its calls to itself are passed on. Only its own code's size and hash differ. A sound call would have to refuse both that and a sender with code, on a node that fails its plain call alone.
`TestTroubleWithPlainCallsIsNoRevertThoughTheContractRefusesTheRelay` runs on go-ethereum, and takes the place of the open test. `TestTheWrapperPassesOnAContractsCallsToItself` runs on every client. On real processes, behind such a gateway, 5 of 5 orders for a contract that refuses senders with code wait and then confirm, and a true revert still ends its order.

**Cost.** Three more requests for such calls, and four for estimates.

## What is left

**On a node with those words and no state overrides, the order still waits.** *No fix is possible.* I know of no such node. `TestOpenBug40ARevertThatIsCalledAnInternalErrorIsConfirmedWithoutStateOverrides` shows it.
Without overrides, the only call from the order's sender to its contract is the plain one. A node whose call reverts and a node that has trouble with that call answer it alike, and every other call too, if the contract serves only that sender.
One must fail the order and the other must not, so no rule is right for both. Waiting is the safe one.
