# Bug 29: conditions read a base fee of zero

**Found by** an independent tester, a model. The manual knew only that honest nodes can differ on it. **It is open: the fix below was undone.**

**How it showed.** A precondition and a trigger of "base fee under 0.01 gwei" both ran at 0.1 gwei.

**Cause.** go-ethereum shows a base fee of zero to a call that names no price, and takes a price only from a sender who can pay for all the call's gas.

**The fix that was tried.** A condition names a very high fee cap and no tip, so its price is its block's base fee. A state override funds its sender.

| Sender | Verdict |
|---|---|
| Address zero, funded | Not built. A view of `vault[trader].balance` with no vault set would read the override, which is bug 28 again. |
| Address zero, both free and funded | Not built. It doubles the calls of every condition. |
| A keyless address | Some oracles serve only address zero, so their orders would fail. |
| **A keyless address, and address zero after a revert** | Built, and undone. Zero is then asked both free and funded, and a value counts only if both give it. |

Each endpoint remembers which calls reverted, and asks their three forms in one request, so that a distant one still answers within `max_check_age`.

**Tests.** `TestAConditionSeesItsBlocksBaseFee` failed before the fix on go-ethereum and the simulator, and passes on those and anvil. `TestAConditionThatRevertsIsNotPassedByHowItIsAsked` and
`TestAPassingErrorDoesNotTakeAConditionsPriceAway` guard the fix's own risks. The tester's case and its control pass on real processes.

**Cost.** A condition that reverts costs three calls. A condition now sees another `msg.sender`, and a `tx.gasprice` above zero.

**Why it was undone.** Another independent tester, a model, broke it on honest endpoints. A view that catches its oracle's refusal gave 0 to the new sender, where a plain call gives 2000, and a stop at 1500 traded.
A view that requires a gas price of zero could no longer be read. One stray error on each endpoint also switched the fix off for a minute. A wrong price for any condition is worse than a wrong base fee for the few that read it.

Conditions are plain calls again, and the fix's tests went with it. `TestEachCallOfABatchSeesWhatAPlainCallDoes` now holds a condition's sender and gas price against a plain call's, and failed with the fix in. The tester's two cases pass on real processes.

**What is open.** On nodes like go-ethereum a condition reads a base fee of zero. `TestOpenBug29AConditionSeesItsBlocksBaseFee` shows it. A true base fee takes a price, which a view can see.
Left to try: ask from address zero both free and funded, and wait where the two values differ. That doubles the calls, and such a condition would never run.

go-ethereum 1.17 sets the base fee to zero whenever the price is zero, after any block override (`internal/ethapi/api.go`), so no `eth_call` there shows both as a plain call should.
Also untried: two runs of `eth_simulateV1` that differ only in the block's base fee would show exactly which conditions read it. That triples their calls, and runs them in the next block.
