# Bug 954: the gates of guarded stops on many feeds are read late behind a quota

**Open.** An independent tester, a model, found it. It is the price of [bug 849's fix](bug-849-a-sift-without-its-update.md), and that bug was worse.

**How it shows.** 400 guarded stops on 200 feeds were each blocked by a precondition with no `append`, behind 200 calls a second on each of two endpoints. The idle book took about 220 calls a second, and a stop whose position opened was signed after 1.3 to 2.7 s.
Version 8 took 10 calls a second, and 0.1 s. Sound urgent orders were not delayed.

**Cause.** A gate is read behind all the updates of its stop, since nothing says whether its view depends on them. The lens reverts no update, so each list of feeds takes a call of its own. The next sift waits until the quota has paid for those.

| Option, none of them tried | Verdict |
|---|---|
| Read a gate with no `append` bare at each block, and behind its updates in the slow round | A view of the stored price would miss a short window again. |
| Do that only while the two reads agree | They also agree whenever the stored price is the newest. |
| Have the lens make each list's updates in a frame that it reverts | One call could then serve many feeds, for resting triggers too. It seems the right fix. |

**Test.** `TestOpenBug954GatesOfStopsOnManyFeedsAreReadAtEachBlock` is expected to fail.
