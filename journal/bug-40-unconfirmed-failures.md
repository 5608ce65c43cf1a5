# Bug 40: a failed check was never confirmed, so its order stayed live

**Found by** independent testers, which were models. **Partly fixed.**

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

## What is open

**"Internal error".** Hardhat 3.1.9 words every revert so, and Besu an estimate that meets an invalid opcode. A node in trouble uses the same code and words, and `TestAnInternalErrorFailsOnlyAnOrderWhoseLimitIsTooLow`
demands that such trouble fails no order. So no rule on the words can do both. Running the call inside other code would tell them apart, but changes its sender, and was not tried.
`TestOpenBug40ARevertThatIsCalledAnInternalErrorIsConfirmed` shows it.
