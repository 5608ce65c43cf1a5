# Bug 611: in a large book, a stop that sifts misjudge waits for its turn at the checks

**Open.** It is what is left of [bug 610](bug-610-stops-that-sifts-misjudge.md), and was seen only in the core's rig.

**How it shows.** Beside 5,000 stale stops that sifts cannot judge, one that can run again is still blocked 10 s later.

**Cause.** Only a check can tell it from the rest, and they get 64 a second, or fewer behind a quota. If its sift fails wrongly with the very error that the others' checks give, they get one a second.

| Option, none of them built | Verdict |
|---|---|
| More checks | Version 7 did that, and they used up the quota for as long as the stops stayed. |
| Check those first whose trigger's value has changed | It would help where few markets move. |
| Run postconditions in the rehearsal's frame | It would end one of the three causes. |

**Test.** `TestOpenBug611AStopThatSiftsMisjudgeRunsSoonInALargeBook` is expected to fail.
