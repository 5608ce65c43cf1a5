# Bug 28: a bundle changed what a call saw

**Found by** three independent testers, all models. The manual already admitted the sender's code.

**How it showed.** A condition on `vault[trader].code.length`, with no vault set, passed. A trigger that looked at `gasleft()` never fired.
Beside a node whose gas cap was a little under a bundle's, 256 of 320 stops traded on a fallback price that no plain call gave.
Calls that want a caller with code passed, and reverted on chain.

**Cause.** [A bundle](bundled-checks.md) put a loop at its sender's address, which for conditions was address zero, and gave each condition 400,000 gas or less.
It asked again whatever failed. But a condition's wrong value is a success, and was believed.

**The fix.** Bundles are gone, with their memory of what did not fit. Each condition and simulation is an `eth_call` of its own.

| Option | Verdict |
|---|---|
| Bundle from another address, with more gas | Not built. The sender still has code, and no member can have the gas of a whole call. |
| Believe a function once it has matched a plain call | Not built. The difference depends on arguments and state, so a match proves nothing of the next call. |
| **Plain calls** | Kept |

The estimate of an order with `max_fee` and no `gas_limit` named no gas price. It now names the market's, once there is a limit to try. That has no test of its own.
A check cannot name the price that the call will pay, since that belongs to a block that is not made yet.

**Test.** `TestEachCallOfABatchSeesWhatAPlainCallDoes` holds a batch against plain calls, on go-ethereum, anvil and the simulator. Before the fix it failed on
the code sizes and on the gas left. The testers' four cases and their controls pass on real processes.

**Cost.** T1 on the small shape at 500 orders/s for 10 s, seed 5, one run each, on 20 cores with a load average of about 50. The second row has the fixes of bugs 29, 34 and 36 too.

| | RPC calls an order | Kestrel's cores | The chains' cores |
|---|---|---|---|
| With bundles | 2.39 | 0.76 | 0.36 |
| Plain calls | 7.52 | 0.88 | 0.42 |

Each distinct trigger call also costs a call a block on each endpoint, where about 35 shared one. Waits could not be measured on so busy a machine.
