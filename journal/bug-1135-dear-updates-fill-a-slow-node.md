# Bug 1135: resting stops on many dear feeds fill a slow node

**Open.** An independent tester, a model, found it. Version 8 has it too.

**How it shows.** 400 guarded stops rest on a feed each, whose update takes 200,000 gas, and the nodes run 50 million gas a second. None of 20 that crossed traded in 90 s, and neither did ten stops with no source. `status` warns of `triggers_unreadable`. With 200 feeds, stops fire 25 to 39 s late.

**Cause, by reading.** A trigger with `append` is read again at every pass, and nothing shrinks the near set for its gas. The read runs out of time, and its triggers are then tried in 16 parts at once, with no rest, beside the sweep. Checks wait behind all that.

| Option, not tried | Verdict |
|---|---|
| Learn how many feeds a pass may update from the time that reads take, as [sifts do](bug-877-sifts-too-dear-for-their-time.md) | It seems the right fix. It needs a smaller near set, and the last rule of that kind was broken three times. |

**Test.** `TestOpenBug1135DearUpdatesOnManyFeedsLeaveASlowNodeTimeForChecks` is expected to fail.
