# Bug 994: a follower that loses one of two endpoints stalls its chain

**Open.** An independent tester, a model, found it.

**How it shows.** The follower's link to one endpoint drops packets, and every other executor reaches both. A stop whose trigger turns true is signed after 18 to 28 s. `status` warns.

**Cause, by reading.** The cursor still moves on one endpoint's word, so `reviewAdvance` is content. The lease moves only once the head that the follower attests stands still. That takes 10 s of counted silence, and `lags` then takes 2 s or a block more.

**Why it is not fixed.** The leader would have to move a follower whose readings lack a second endpoint, but only if another executor has one. Nothing tells it that sooner, and a shorter silence would move followers at each slow spell of a provider. I built neither.

**Test.** `TestOpenBug994AFollowerThatLosesOneOfTwoEndpointsIsSoonReplaced` is expected to fail.
