# Bug 562: while passes took a second, a move stopped the sweep

**Found** when the follower's tests were changed to feed it as a leader does. Until then they gave it a list of calls without bounds, as version 5 did, which made every call near. No cluster runs that way now, and the path is deleted.

**What happened.** When a move begins, the sweep leaves one pass to the checks of the first stops. A move began whenever a near call crossed a second or more after the last. So if passes were a second apart, as behind slow endpoints, every pass began one.
The sweep then read nothing for as long as near calls kept crossing. Stops fired late, and none wrongly.

**Fix.** The sweep never yields twice in a row. Passes under a second apart never did, so nothing changes for them.

| In the follower's rig, at one pass a second | Before | After |
|---|---|---|
| 8,000 positions cross at once. Fired after 12 s: | 3,000 | all |
| 200 stops hold whose function needs direct calls. Fired after 12 s: | 82 | all |

The first is `TestTheSweepGoesOnWhilePassesTakeASecond`. Neither was run on real processes.

## What the tests show now

Eleven tests failed once they had bounds, since they asked that each pass names every call. A large book's far calls are swept, and named only when they hold.

- Those of recovery after an outage keep their limits in passes, and count what the leader has heard. Their passes now take time.
- Those of calls that the lens misreads keep their limits for shared calls, which are all read at every block. 200 such calls with one order each take 5 to 11 s, since direct calls are rationed. That is a new case.
- An endpoint that is too slow for a whole read gives 1,000 shared calls in four passes, as before, and others in five.
- 2,000 calls that had reverted have a value again within three passes, where it was one.

**A wrong guess.** At first 200 sound calls were never read beside 1,000 slow ones, which looked like starvation. The rig's calls were worth 0, and that is as far from any bound as a call with no value. They were swept, and rightly not named.
