# Bug 213: a `max_fee` under the miners' floor held up sound orders on each try

**Found** by seeds 640012741, 2156 and 9104289, in [the release's sweep](release-6-seeds.md).

**How it showed.** In 640012741, miners wanted 1 gwei and the order could pay 0.3. It blocked a lane for 31 s and then for 28 s, with sound orders behind it. No gap passed 60 s.

**Cause.** An order waits unsigned if its `max_fee` cannot pay a tip that blocks have [proved to be needed](first-offer.md). A no-op that miners take at once proves nothing, since they may have shunned the call. So its next try went at once. It was the oldest order, and so took the first nonce of its batch.

**Fix.** It is now a [suspect](suspects.md), like any call that has blocked a lane. It still takes a nonce on each try that `rearm` allows, but sound orders go before it or elsewhere. With a single lane they can still wait for it, unsigned, for half of the time.

| Option | Verdict |
|---|---|
| Send the next try only once a block has taken a tip that it can pay | Not built. A lone order would need a trial's no-op to wake it, and it would mend this one cause only. |
| End it after one such try | A passing floor would end stops. |

**Tests.** `TestAMaxFeeUnderTheTipFloorLeavesItsOnlyLaneToOthers` is the case that was made from those seeds, which now draw other runs. `TestACallThatHasBlockedALaneBlocksNoOrderAgain` adds sound orders. Both fail without the fix.

**Why no judge saw it** at once: the seeds failed only by the time that their recovery took. The second test asks what is signed behind whom.
