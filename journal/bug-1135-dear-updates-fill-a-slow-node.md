# Bug 1135: resting stops on many dear feeds fill a slow node

**Open.** An independent tester, a model, found it. Version 8 has it too.

**How it shows.** 400 guarded stops rest on a feed each, whose update takes 200,000 gas, and the nodes run 50 million gas a second. None of 20 that crossed traded in 90 s, and neither did ten stops with no source. `status` warns of `triggers_unreadable`. With 200 feeds, stops fire 25 to 39 s late.

[Tours](bug-997-many-feeds-behind-a-quota.md) may have made a milder case worse. With 1,000 feeds of 800,000 gas on nodes ten times as quick, the median stop fired after 11 and 28 s, against 4 and 6 s before them. Those are two runs each on a busy host, and `status` was healthy.

**Cause, by reading.** A trigger with `append` is read again at every pass, and nothing shrinks the near set for its gas. The read runs out of time, and its triggers are then tried in 16 parts at once, with no rest, beside the sweep. Checks wait behind all that.

| Option, none of them tried | Verdict |
|---|---|
| Learn how many feeds a pass may update from the time that reads take, as [sifts do](bug-877-sifts-too-dear-for-their-time.md) | It seems the right fix. It needs a smaller near set, and the last rule of that kind was broken three times. |
| At most 100 feeds in a request, as before tours | Part of a slow read would be answered again. Each read would take several times the calls behind a quota. |

**Test.** `TestOpenBug1135DearUpdatesOnManyFeedsLeaveASlowNodeTimeForChecks` is expected to fail.
