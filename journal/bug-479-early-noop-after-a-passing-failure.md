# Bug 479: a stop whose check had failed for a moment gets an early no-op

**Found by** the audits of two soaks at a840f80d. **Fixed,** in the end [by deleting the early no-op](#the-early-no-op-is-deleted). The sections before that tell of a first fix, which was not enough.

**How it shows.** With seed 351104412 and quotas, ten of 347,056 orders lost a try as `delayed`, though their lane had not stood still for 25 s. The audit calls that `untrue_reason`. Nothing was lost or doubled. The two that I followed were confirmed on a later try, and one with `once` would have failed.

All ten were stops in one lane of a chain with a public pool, with a dozen or more nonces ahead of them. No reorg of that chain fell between a signature and its no-op, so this is not [bug 437](bug-437-a-pooled-stop-behind-a-gap.md).

| | Nine stops | One stop |
|---|---|---|
| Signed | Together, in a fee spike | Just after one |
| Sent | Yes | Never |
| Its precondition or call failed | From 1 to 4 s after that | Until 5 s after that |
| Its trigger was false | For most of the wait | Until the end of the wait |
| Its no-op came | After 15 to 17 s, each as it came to stand first | After 11 s, as it came to stand first |

With seed 2685829775, 118 of 5,292,158 orders did. The two that I followed look the same, on a public pool and on a sequencer. So do over a hundred stops of that record whose no-ops came after 5 to 13 s, but I did not match those to the 118 key by key. Ninety-two of them were signed in one second, and never sent.

**The first guess.** `isKeptBack` gives a no-op at once to a first call that has a failed verdict and seems missing from the pool. The failures in the table had been over for 5 s or more by then. Either nothing had checked the calls again, or a new check asked for the trigger, which a fired stop should be spared for 60 s.

**To see it,** run `kestrel soak DIR --seed 351104412 --quota 10000 --rate 200`. The same seed had ten such tries at b84b08e3 too, but the five that were traced then were bug 437. A soak runs in real time, so a seed does not repeat it exactly.

## The cause

A reviewer, a model, found it. A stop's trigger is left out of its rechecks only once the follower has reached the block that fired it. Until then the lane reads the trigger, which is right, since that block may be on a lost branch. But a false trigger then became a *verdict*, as if the stop were known to have unfired. So the failed precondition in the table was a coincidence, and the fee spike mattered only because it had the stop rechecked at once.

Nothing ended a verdict but a later check, and a call that a pool holds gets none. So the nine stops kept theirs for 15 s, and were given up as each came to be missing.

**That was not the whole cause.** The reviewer's fix was one line: no verdict while the follower is short of the block. I played five stories in the lane's rig.

| The stop's trigger is false, and | No-op at, in version 7 | Now |
|---|---|---|
| The follower is 6 s behind, and no node takes the call | 5.45 s | None in 24 s |
| It is 1 s behind, and a pool drops the call at 12 s | 12.2 s | None |
| It is on another branch for 1 s, and the same | 12.2 s | None |
| A reorg did unfire the stop, but its trigger holds again when the pool drops it | 12.2 s | None |
| The same, but the trigger fails again a second before the drop | 12.2 s | 5 s after the drop |

By reading, the one line mends the first two only, since the follower has reached the block in the others. They share one fault: a verdict was a flag that outlived what it rested on.

**Fix.** A stop has fired, has unfired, or is not known to have done either (`slot/unfired.go`). A verdict counts only while the stop has unfired: the store says now that its block was removed, or its minute is over by the holder's own clock. It is also a run of checks, which ends if none has come for 2 s and a block. Its 5 s count from the start of that run.

**Cost.** Where a small quota spaces a stop's rechecks by over 2 s, on quick blocks, it gets no early no-op and waits the usual 25 s. So does a stop whose minute is over only by a disputed time.

**Test.** `TestAStopGetsAnEarlyNoopOnlyAfterItHasBeenSeenUnfiredForItsGrace` failed in those five stories.

## The soak, run again

Seed 2685829775 ran for 30 minutes on eight cores, at 3,000 orders a second, from 2262fc80. Its code was 713c57ee with the fixes of bugs 436, 479 and 503. **It failed.**
Of 5,301,852 orders, through 445 faults, none was lost or doubled, and the longest gap was 50 s.

- **The audit found `untrue_reason` 22 times,** where it had found 118. The five that it printed were tries on chain 9001 that ended as `delayed` before their lane had stood still for 25 s. None was traced, so it is not known that they were stops. The stores did not find each other when started again from the soak's folder, and the data was not kept.
- **The soak's judge found `wrong_rearm` once.** An order on chain 8453, replayed after the restore, was rearmed after a try that ended as `expired`. That was not traced either.

## A second soak, with a log of each early no-op

The same seed ran for ten minutes at 2d91acba, beside other work that starved it. Of 1,681,674 orders none was lost or doubled. **It failed too.**

- **The audit found one such try, and it was traced.** A reorg had removed the block that fired the stop, and its trigger was false, so it had truly unfired. It stood eleventh behind a no-op. The lane had a pending nonce equal to the stop's own, took the call for missing, and `isKeptBack` gave it a no-op after 13.8 s.
  But the chain's log shows that the pool had it all along. So what is left looks like [bug 437](bug-437-a-pooled-stop-behind-a-gap.md): `isMissing` believes a pending nonce that is old, or one endpoint's. Which of those it was is not known. Three tries of the first soak had the same timing, but were not shown to have unfired.
- **The soak's judge found `untrue_reason` six times,** all for orders that were replayed after the restore. Five had been told `delayed` just before the loss, and the judge holds that against a call that was signed over a minute later. It may be matching the wrong history's try. That was not traced.
- **The first soak's `wrong_rearm` is probably the judge's.** That order's try had expired, a recovery held it, and it ended as `cancelled`, with no further try that its record shows. `heldInDoubt` allows a held order only the end that its try had. The judge was left as it is, since nobody else had checked a change.

`kestrel audit --key` shows no reorg that is not a listed fault, and nothing that a pool dropped. Both were needed here, and are in the chain's facts already.

## The early no-op is deleted

The traced case was played in the lane's rig: an unfired stop stands second, a pool holds it all along, and from the third second on the pending nonce stops at it. It got its no-op after 8.2 s.
To the lane, that story is the same as one in which the pool has dropped the call. This was the third repair of one rule, after bug 437 and the five stories above, so we asked whether it could rest on direct evidence.

| Option | Verdict |
|---|---|
| Believe only a pending nonce that was read after the verdict | Not built. That mends an old reading, and not an endpoint that lags, or that has another pool than the node which took the call. |
| Ask two endpoints for the pending nonce | Not built. A lane's sends go to one endpoint, so any two others may lack a call that a miner holds. |
| Only for a stop that stands first while blocks leave it out | Not built. A fee spike does that to a pooled call, and a stop with a false trigger cannot be bumped. |
| Only for a call that this holder signed and never sent | Not built. That is direct, but 188 of [216 traced stops](unfired-stops-in-the-audit.md) had been mined or sent. It would keep the whole rule for the rest. |
| **No early no-op** | Chosen. No reading shows that every pool lacks a call. |

An unfired stop now waits its 25 s on every chain, as it already did on Base, on Arbitrum and behind relays. A verdict still spares it the turn after that, which is time for raises that it cannot have.
The runs of checks, their grace and `isMissing` are gone.

**Cost.** A reorg must remove the block that fired a stop, its trigger must stay false, and nodes must lose the call. That lane then stands for longer. These are the times until it was clear of 40 such stops, in the simulation.

| Pool | Before | After |
|---|---|---|
| Public | 5.7 s | 25.5 s |
| A sequencer with a pending nonce | 5.1 s | 25.5 s |
| Private | 25 s | 25.5 s |

Plain calls behind them wait too, and keep their tries. New orders go to other lanes.

**The judges are stricter.** The simulation, the audit and the soak's judge each allowed such a stop a no-op after 5 s. All now ask for the usual wait, and the first two have a planted violation of that.
`TestUnfiredStopsThatNodesHaveLostCostNoSoundCallItsTry` timed the deleted rule, with 10 s on a public pool and 7 s on a sequencer. **It now allows both the 30 s of a private pool.** `TestAStopThatIsNotSentAgainGetsItsNoopAfterItsPatience` likewise allows 25 s and a block, where it allowed 5.

**Test.** `TestAStopWhoseTriggerIsFalseKeepsItsTryForAsLongAsAnyCall` has the seven stories and the traced one.
The 22 tries of the long soak were never traced, so only another soak can show that they had this cause. The judge's doubts around a restore are not touched by this.

## The soak after that

The same seed ran for ten minutes at 60f79470, from 713c57ee, at 1,500 orders a second on four cores. Of 831,408 orders, through 189 faults, none was lost or doubled, and the longest gap was 50 s. The audit was clean.

**The judge failed it as run,** for six stops that got a no-op after 5 s. All six ended 14 s into the rolling upgrade, which took 29 s, and only the release has that rule. The judge had just been made to refuse it from any build.
It now allows the release its own 5 s until the upgrade ends, as it did before, and the same record passes. The doubts around the restore did not recur, at half the rate, so they are not explained.
