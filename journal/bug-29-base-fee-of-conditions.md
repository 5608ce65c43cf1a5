# Bug 29: conditions read a base fee of zero

**Found by** an independent tester, a model. The manual knew only that honest nodes can differ on it. **Fixed where endpoints take state overrides.**

**How it showed.** A precondition and a trigger of "base fee under 0.01 gwei" both ran at 0.1 gwei.

**Cause.** go-ethereum shows a base fee of zero to a call that names no price, and takes a price only from a sender who can pay for all the call's gas.

**The fix.** A condition names a very high fee cap and no tip, so its price is its block's base fee. A state override funds its sender.

| Sender | Verdict |
|---|---|
| Address zero, funded | Not built. A view of `vault[trader].balance` with no vault set would read the override, which is bug 28 again. |
| Address zero, both free and funded | Not built. It doubles the calls of every condition. |
| A keyless address | Some oracles serve only address zero, so their orders would fail. |
| **A keyless address, and address zero after a revert** | Kept. Zero is then asked both free and funded, and a value counts only if both give it. |

Each endpoint remembers which calls reverted, and asks their three forms in one request, so that a distant one still answers within `max_check_age`.

**Tests.** `TestAConditionSeesItsBlocksBaseFee` failed before the fix on go-ethereum and the simulator, and passes on those and anvil. `TestAConditionThatRevertsIsNotPassedByHowItIsAsked` and
`TestAPassingErrorDoesNotTakeAConditionsPriceAway` guard the fix's own risks. The tester's case and its control pass on real processes.

**Cost.** A condition that reverts costs three calls. A condition now sees another `msg.sender`, and a `tx.gasprice` above zero.

**What is open.** An endpoint that says it takes no state override, or refuses every funded call for 10 s and eight requests, is asked without a price for a minute. If it is like go-ethereum, a condition sees zero there.
Without an override no sender is sure to afford the call, and nothing shows which views read the base fee. Making every condition wait would stop all such endpoints' users, so that was not done.
Beside an endpoint that shows the true fee, the two differ and the order waits. `TestOpenBug29AConditionSeesTheBaseFeeWithoutStateOverrides` shows the rest.
