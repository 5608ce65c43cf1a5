# Bug 846: a step sold although a reorg had failed the step that bought

**Found by** an independent tester, a model. "buy" returned, and a reorg made it revert. "sell" then traded on its second try, or on its first if its function was still fetching a quote. The script saw two successes, and the position was -10.

**Cause.** `Turns` passed over any earlier call that had failed. That is right for a failure that the script has seen, which is how a fallback goes. It did not know what the script had been told.

**Fix.** `Told` holds the successes that the script was given: each step that returned, and each guarded call whose receipt it read. A later call names such an order in `after` even once it has failed, so Kestrel fails every try of it as `dependency_failed`.
The script ends that by making the step again, or reading the receipt again. It then hears of the failure, and what followed that call is forgotten too. Otherwise a second try of "buy" would follow the failed "sell".

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a fallback of "sell" go, once "sell" has failed for its dependency? | No | It would sell at market what was never bought, in the manual's own example. |
| Steps from a `signer` too? | Yes, where the provider knows by then | A call that is already signed still runs there, as a wallet's does. |
| Unnamed calls from a `signer`? | No | They promise a wallet's behaviour, and no more. |

**Cost.** After such a reorg, a run that never looks back fails every later call. Each error names the order that failed. A script whose calls do not depend on each other should set `ordered: false`.

**Tests.** "after a reorg has failed a call that the script saw succeed" in `truth.test.ts`, with real reorgs. All three fail without the fix.
