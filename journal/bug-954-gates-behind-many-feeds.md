# Bug 954: the gates of guarded stops on many feeds are read late behind a quota

**Fixed.** An independent tester, a model, found it. It was the price of [bug 849's fix](bug-849-a-sift-without-its-update.md), and was never released.

**How it showed.** 400 guarded stops on 200 feeds were each blocked by a precondition with no `append`, behind 200 calls a second on each of two endpoints. The idle book took about 220 calls a second, and a stop whose position opened was signed after 1.3 to 2.7 s.
Version 8 took 10 calls a second, and 0.1 s.

**Cause.** A gate is read behind all the updates of its stop, since nothing says whether its view depends on them. The lens reverted no update, so each list of feeds took a call of its own. The next sift waited until the quota had paid for those.

**Fix.** [Many feeds share a call](bug-997-many-feeds-behind-a-quota.md), and a sift is charged one for every 33 lists. The same script gives 28 calls a second, and 0.1 to 0.2 s.

| Option, not built | Verdict |
|---|---|
| Read a gate with no `append` bare at each block, and behind its updates in the slow round | A view of the stored price would miss a short window again. |
| Do that only while the two reads agree | They also agree whenever the stored price is the newest. |

**Tests.** `TestGatesOfStopsOnManyFeedsAreReadAtEachBlock`, and `TestFiftyFeedsShareACall` on go-ethereum.
