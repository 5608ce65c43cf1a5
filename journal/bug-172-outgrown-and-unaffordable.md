# Bug 172: a call that outgrew its gas limit held its lane for ever

**The problem.** Since [bug 143](stated-calls.md#the-rest-of-bug-143), a recheck repeats the trial of a gas limit. A call that fails it is not sent again, and its bump has all of `max_gas`.
An independent tester, a model, had the simulator's pool lose such a call, whose `max_fee` could not pay for that much gas. The lane was still `stuck` when the run ended 80 s later, with no no-op. A signer with 0.0035 coins did the same.
Version 5 confirmed that order with no trade, so the bug was never released.

**The cause.** The lane owed the call a resend, which it would never make. [The clock](one-clock.md) stops while a lane fails to do what it owes, since that is how an outage shows.

A test of the lane then found a second fault. A resend did not wait for runs that got no answer, so one such recheck sent the call again with the limit that was known to skip its work.

| Option | Verdict |
|---|---|
| Send it again all the same | It would be confirmed with no trade. |
| Climb to a limit that it can pay for | Not built. It would save the wait, but each step is a round trip, and the last may still be too dear. |
| A no-op at once | Not built. The need may pass, and a second rule would decide when to give up. |
| **Bar the call, as any other that cannot be signed again** | Kept. The clock runs, and the lane says why. |

A limit that has failed a trial now stays failed until it passes another. A new holder of the lane does not know of that, and tries the limit itself.
On real processes the no-op came after 25 s, and the next try traded once, within its `max_fee`. The rule costs no calls.

## A resend without its trial

With one of two endpoints refusing only `eth_simulateV1` for its rate limit, a lost call was sent again untried, and confirmed with no trade. A quota can do that, since the runs are the heaviest calls of a check.
So a resend now follows the bump's rule: it waits up to 10 s for the runs, and then gets all the gas. That wait, and the checks repeated during it, are the price.
That did not mend the case. The refusal also rests the endpoint, so the whole check had one opinion, on which a call may be sent again. The other endpoint's runs showed the fault, and were thrown away for want of a second.
Now one endpoint's runs pass no limit, but do hold one back. If it made none, the call went out as it was, which was [bug 182](bug-182-resend-without-a-trial.md).
