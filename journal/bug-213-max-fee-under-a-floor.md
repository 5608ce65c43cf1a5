# Bug 213: a `max_fee` under the miners' floor blocks a lane on each try

**Open.** Found by seeds 640012741, 2156 and 9104289, in [the release's sweep](release-6-seeds.md). The test is `TestOpenBug213AMaxFeeUnderTheTipFloorBlocksItsLaneOnlyOnce`.

An order waits unsigned if its `max_fee` cannot pay a tip that blocks have [proved to be needed](first-offer.md). Without that proof it is signed, raised as far as it may be, and gets its no-op after 25 s.
A no-op that miners take at once proves nothing, since they may have shunned the call. So the next try does the same.

In 640012741, miners wanted 1 gwei and the order could pay 0.3. It blocked a lane for 31 s and then for 28 s, with sound orders behind it. No gap passed 60 s.

| Option | Verdict |
|---|---|
| Send the next try only once a block has taken a tip that it can pay | The likely fix. A lone order would need a trial's no-op to wake it. Not built. |
| End it after one such try | A passing floor would end stops. |
