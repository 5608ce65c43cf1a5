# Bug 516: stating a quota on a running cluster slows the next burst

**Found by** an independent tester, a model, on real processes. **Fixed in version 8.**

**How it shows.** After 500 orders, a quota of 140 calls a second is stated, with a weight of 1. Of the next 700 orders, 14 are signed in the first 10 s, and all within 90 s.

**Cause.** An executor remembers what checks have cost in the plan's units. A call weighed 26 of those and now weighs 1, so an order seems to need 26 times its calls. That memory fades with each check, and not with time.

## Two fixes, and why neither went in at first

`TestWhatIsSignedIsFinishedBeforeMoreIsSigned/amid_normal_orders` states a quota on a running cluster too. It then has a reorg and 1,000 new orders come at the same moment, and allows fewer than 20 of them to be signed before the undone calls are mined. Its margin comes from this bug.

| Rule | Signed in the first 10 s, on real processes | New orders signed in that test, seeds 1 to 12 |
|---|---|---|
| As it is | 14 | 4 to 10 |
| Remember the cost in calls | 222 | 12 to 24; three seeds fail |
| Forget the cost when the units change | Not run | 11 to 25; four seeds fail |

Seed 1 was traced with the first fix. All 22 orders were signed within 0.5 s of the reorg, and none in the 18 s after. Their checks began within 0.18 s, and the first undone call was withheld at 0.31 s. I guessed that a lane knew of its backlog sooner, and had it announce the wait as soon as its unsent calls needed more than a second of quota. That changed nothing.

So either a reorg must hold new orders back before the lanes have heard of it, or the test should count from when they have. Its limit was not changed to let a fix through.

## The fix

The cost is now remembered in calls. More traces showed what the first had missed: the leader knows of a reorg long before the lanes do.
In that test it hears of one after 65 ms, and the follower then needs 0.8 s to go back to its start. The lanes first ask for quota 0.3 s after that.

| Rule, with the cost in calls | New orders signed, seeds 1 to 24 |
|---|---|
| Nothing else | 11 to 24, in the first 12 seeds |
| Behind a quota, only urgent orders go out while the follower seeks a reorg's start, for at most 2 s. | 11 to 23 |
| The slots that it reopens are also charged to the leader's pace at once. | 0 to 12 |

The test is as it was. The script on real processes was not run again.

**Test.** `TestStatingAQuotaLeavesWhatACheckIsTakenToCost`.
