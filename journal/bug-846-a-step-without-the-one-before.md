# Bug 846: a step sold although a reorg had failed the step that bought

**Found by** an independent tester, a model. "buy" returned, and a reorg made it revert. "sell" then traded on its second try, or on its first if its function was still fetching a quote. The script saw two successes, and the position was -10.

**Cause.** `Turns` passed over any earlier call that had failed. That is right for a failure that the script has seen, which is how a fallback goes. It did not know what the script had been told.

**Fix.** `Told` holds the successes that the script was given: each step that returned, and each guarded call whose receipt it read. Before a call is saved they are read again, newest block first, down to one whose block has not changed. If one has failed, the call throws and saves nothing.
The script ends that by making the step again, or reading the receipt again. That step's next try is not held back by those that had followed it.

**The first fix was not enough,** as a second tester, a model, showed. It named the failed order in `after`, and looked only at the newest success.

| What it missed | Why |
|---|---|
| "open" was made again, and then "sell" ran without "buy". | Hearing of one failure forgot all later successes. |
| From a `signer`, a step that stood hid the failed one before it. | Only the guard ties each call to the last. |
| One reorged payout used up the tries of every later step. | Each was saved, to fail as `dependency_failed`. |

A third tester, a model, then let two reorgs fail one step. The second failure was never marked as heard, so the run could make no later call. And a step that was made again passed over every success told after its own first, even the repeat of the step before it.
So a repeat now passes over only the successes that were told between one of its tries and the finding that this had failed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a fallback of "sell" go, once "sell" has been held back? | No | It would sell at market what was never bought, in the manual's own example. |
| Steps from a `signer` too? | Yes, where the provider knows by then | A call that is already signed still runs there, as a wallet's does. |
| Unnamed calls from a `signer`? | No | They promise a wallet's behaviour, and no more. |

**Cost.** A call takes up to two more reads. After such a reorg, a run that never looks back can make no later call. Each error names the order that failed. A script whose calls do not depend on each other should set `ordered: false`.

**Tests.** "after a reorg has failed a call that the script saw succeed" in `truth.test.ts`, with real reorgs. They fail without the fix.
