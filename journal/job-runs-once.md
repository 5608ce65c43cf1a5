# A job runs once, and steps have names

**Problem.** The provider tried to resume an unchanged script, by inferring from its requests where the last run had got to. Eleven bugs in that were open after [the rule for reruns](rerun-rule.md), and each fix had moved one.
An independent tester, a model, paid three of five accounts twice, only by reading the amount from the chain.

No inference can be right. Take `before = position(); limit(); if (position() === before) market()`. Its rerun repeats the limit, sees no change, and buys at market. A script that died between two sends makes the same requests.

**The rule.** A job's name is good for one run, and any other makes no unnamed call. Work that must survive a crash names its steps, and each name has at most one effect. The server is unchanged.

## Who has the name

| Option | Verdict |
|---|---|
| Look for the job's orders | Not enough: two runs that start together both find none. It is kept for jobs of older clients, which left no claim. |
| Cancel one key | The answer does not say who came first. |
| Each run cancels a random key, and the oldest in a listing wins | Chosen (`claim.ts`). [Bug 461](bug-461-claims-by-the-clock.md) showed that the listing's order is sound, and the times are not. |
| Let a later run take over a claim that has no order | Not built. The first run's order may be on its way, and nothing names its key. A run that dies there uses up the name, and the error says that it has no orders. |

A second provider used to join a run by having the same name, which is also how a rerun looks ([bug 495](bug-495-a-second-sender.md)). Now it is given the first provider.

**A wrong guess.** I first listed the job's orders by the prefix `JOB:`, and listed the claims before every send. All tests passed until a restore's fence had added its tens of thousands of no-ops: 138 reruns then held all of an executor's listings for minutes.
A listing of ended orders goes through a shard's whole history unless its prefix holds a tag, and each one waits for a checkpoint. So each shard's prefix is listed, once, and a later send only reads its own claim.

## A restore that loses the claim

Only the chain is left, and a mark names a key and an `oco` set. An unnamed call's key depends on its content, so only a set can be found again.

| Option | Verdict |
|---|---|
| All first calls share one set, until one has succeeded | Not built. It needs no probe, but overlapping sends would go one at a time, and wait a finality behind a revert. |
| Only the first call is in the job's set | Not built. It misses a run whose first call failed beside one that succeeded. |
| Ask only on a cluster that has lost data | The API's `history` is opaque, so it needs a new field. |
| 16 sets, and an order that probes each | Not built. Every job would leave 16 failed orders. |
| 16 sets, and one order whose revisions join each in turn | Chosen (`traces.ts`). It follows a key that is never used, so it cannot run, and it ends as `superseded` if a set is won. |

A failed call gives its set to a later one. Once 16 are under way, the next waits for a success. If a reorg undoes every success in those sets, a later call succeeds, and the stores then lose the claim too, a rerun is not recognised.

## Which send belongs to a step

| Option | Verdict |
|---|---|
| `AsyncLocalStorage` | Not built. ethers sends its queued requests from one timer, so overlapping steps would get each other's calls. Browsers lack it too. |
| Run one function at a time, and take the next send | Not built. Another flow's unnamed send would become the step's. |
| The function gets a provider of its own | Chosen. The easy slip is to use the outer one, so that refuses to send while a function runs. |

- A function that throws or sends nothing has failed, and its key is cancelled before the script hears of it. If another run's order got there first, the step has that order's end. An outage at the submission saves nothing.
- A retry is a number, `tries`, and no flag. With a flag, `step().catch(retry).catch(fallback)` would get one more try in each rerun, after its fallback had traded.
- A restore can leave gaps among the tries, so all 16 keys are read before a failure is shown.
- A restore also forgets a failure, and the rerun would make a step whose fallback has traded. The option `oco` gives both one set.
- A name is hashed, so any text will do. Spaces, Unicode's forms and the case of an address are evened out, since a second spelling would pay again. Other case counts, since merging two identifiers would skip a payment in silence.
- With several shards, steps need a tag. Unnamed calls do not, and keep their keys.

## Tests

`reruns.test.ts` draws scripts that choose by a read, the time, a simulation or a failure, under a price that flips. It cuts each off before and after each of its writes, and then runs it twice at once, from two senders.
Then it destroys the stores, restores a backup from before any job, and runs every job again. Each leg must have traded at most once, and exactly once if it is a step.

Eight seeds gave 132 jobs, of which none traded twice, and each with steps was finished. On two cores that takes about 70 s, with the restore.
The tester's payout now pays three accounts once, and its rerun is refused. `jobs.test.ts` has the single cases, on two shards.

The tests of remembered simulations, and those that expected a rerun to go on, went with the code. Four of the testers' scripts had to change:

- The one for [bug 218](bug-218-rerun-repeats-a-failed-call.md) now accepts the rerun's refusal, and still counts the fills.
- The one for [bug 241](bug-241-rpc-password.md) made two providers under one name, and now gives each its own.
- The one for [bug 219](bug-219-unknown-shown-as-revert.md) cut the link at the first order with a set. That is now the probe, so it waits for the real one.
- The mixed load took a guarded receipt's hash for the chain's, though it has been the handle since [bug 216](bug-216-receipt-read-again.md). It now compares the hash of that handle's order.

## Cost

- A script without steps can no longer be resumed. One with several providers must pass the first to the others.
- A run's first send takes five listings, a cancellation, and a probe of two writes. Each further shard adds three listings and a probe, unless the job has a tag. A later send takes two requests before its wait.
- A job leaves one or two cancelled keys, which show in events and webhooks.
- The client lost 1,217 lines and gained 1,004. I had expected it to shrink by 900, but steps, the probe and [the fix of bug 221](bug-221-sends-out-of-order.md) are new.

## What its tester found

An independent tester, a model, found six faults in steps on real processes. No step ran twice through 35 kills, 16 reorgs and a rollback.

| Fault | Mend |
|---|---|
| A step returned before the script's endpoint had its block. With that half a second behind, "buy 10, then trim to 4" ended at 14. | It waits for `eth_blockNumber` to get there, also if an earlier run made it. |
| Two seconds of resets inside a function were saved as the step's failure, and a fallback then sold at market. | A function that throws has failed only if its last failed request through `via` was a revert or a refusal. Its own errors cannot be told from an outage, so they save nothing. |
| One name on two chains returned the first chain's order. | Refused |
| A mistyped field named three steps "pay undefined", and one payee was paid. | `undefined`, `null` and `NaN` are refused in a name. |
| viem's words hid the cause of a refusal, and a bad job name got the code of a bad token. | The refusal is the cause, and names are checked first. |

A second reader, a model, found a fault in each of the first two mends. Both had a failing test first.

- A function that caught a revert, and then threw because a quote service was down, was saved as failed: the *last failed request* need not be what it throws. A step now fails only if the thrown error holds that request's failure, as viem's cause or as ethers' copy. So a function that rewraps a revert without its cause saves nothing, which is the safe side.
- A dead `rpc` looked like one that lags, and the step polled it for ever. It now throws the endpoint's error after the usual four tries.

Its author had also noted that a cancelled try went again while the step had tries left. That undid an operator's cancellation, so it now ends the step.
