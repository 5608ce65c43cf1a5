# Bug 111: a stale source blocked fired stops under `healthy`

**Found** by an independent tester, a model.

**How it showed.** Stops had an on-chain trigger, and a call with `append`. The source repeated an old price. 20 of 20 fired and went back to rest for 40 s, with no warning.

**Cause.** A stop's first failed check sent it back to rest, which forgot its evidence. So nothing ever saw that its bytes stayed the same.

**Fix.** A stop that reverts with a source's bytes is weighed like any other order. It stays `queued` while its source is in doubt, and rests once the failure is its own, or its trigger is false.
It still rests at once if a call was signed with its feed in the last 2 s and any lane may send it, so that a cascade's reverts cost no cross-checks.

**Test.** `TestAFiredStopWaitsForAStaleSourceUnderAWarning` fails without the fix. On real processes `status` warned of `source_failing`, and all 20 confirmed once the source mended.

**Cost.** At a quiet time such a stop takes about 5 s to go back to rest, and a cross-check each time. It is checked about once a second meanwhile.

**A fault of that fix: many such stops at once.** With 1,500 such stops past their limit price, an independent tester, a model, counted 265,000 RPC calls in 30 s, where the release made 98,000.
Other orders' p99 was 2 to 3 s, and once the price was back the last stop was signed after 30 s. Each stop had an inquiry of its own.

A stop is not lost by resting, so it is looked into only to learn of its source. One stop at a time now does that for a feed and a contract (`schedule/scouts.go`). The others rest at once, or wait for the source if that one has found fault with it.

I expected that to bring the calls down, and it did not: 262,000. The stops that now rested at once were each tried from all 16 addresses whenever they fired again. A revert that has come from every address now counts as common for 5 s,
and a stop that gives it twice running is tried from two (`schedule/rounds.go`). A stop's first firing, and any other revert, still get the whole round.

`TestStopsThatRevertAlikeBesideASoundSourceShareAnInquiry` and `TestStopsThatKeepRevertingAlikeAreNotEachTriedFromEveryAddress` fail without those. `TestStopsWaitTogetherOnceOneHasFoundTheirSourceStale` and
`TestAStopIsLookedIntoOnceTheOneBeforeItHasLeftOrIsSetAside` guard the first fix.

| 1,500 stops for 30 s, on real processes | The release | Now |
|---|---|---|
| Estimates | 80,000 | 87,000 |
| `eth_simulateV1` | 13,000 | 86,000 |
| Other orders' p99 | 0.9 s | 0.6 to 0.9 s |
| The last stop is signed, after the price is back | 4 s | 4 to 5 s |

The further simulations are what [bug 34](bug-34-gas-limit-too-low.md)'s fix costs any order without `gas_limit`. Beside a stale source, 20 of 20 stops still waited under `source_failing`, and were signed 0.3 s after it mended.

**Cost.** A stop that only one address may send can take up to 5 s longer to find it, if it has rested with a revert that all addresses give for another stop. While other stops keep that revert common, it is tried from two addresses at each firing.

**A stop with two feeds.** Another independent tester, a model, froze the feed of a precondition while other orders were being signed with the call's own. That was taken to clear the source, so the stops rested with no warning.
It now clears only the call's revert, or a stop with no other feed, and a scout stands for all of a stop's feeds. `TestAStopWaitsForTheStaleFeedOfItsPrecondition` failed first.
On real processes all 36 stops stayed `queued`, and `source_failing` showed after 8 to 10 s, as in the control.

**An election cleared the warning.** Only the leader knew how long an order had waited, so an independent tester, a model, saw no `source_failing` for 9 s after an election.
From version 5 the warning's start and end go through the log. A new leader repeats it from its first answer, until it has found a fault for itself or 15 s and five blocks have passed.
`TestTheWarningOfAFailingSourceOutlastsElectionsAndEndsWithItsCause` takes the place of the open test, which failed until now.

On real processes the leader was killed beside a frozen source, a hanging one, and one that only triggers name. At first one poll in two of the runs still had no warning: a new leader looked at its symptoms only after 20 ms. It now does so as it begins.

**Cost.** Two log entries for each failure of a source. If the source mends just as the leader changes, the warning stays for those 15 s and five blocks, and says that it is from before the election.

**The warning lapsed with no election.** An independent tester, a model, twice saw `healthy` while 35 orders waited for a source with bad signatures. In 6 of my 29 runs of 100 s it lapsed too, for 1 to 3 s.
Only a failed check kept it up, and orders whose cross-checks are pending give way to others. Now and then all did so for more than 5 s. An order whose source has been blamed now keeps the warning up while it gives way.
`TestTheWarningOfASourceStandsWhileItsOrdersGiveWay` failed first. On real processes it then lapsed in none of 10 runs.

My first guess was that a check which decided nothing had made an order forget its wait. A trace showed that this was not the cause here, but it did happen in `TestACheckThatDecidesNothingDoesNotEndTheWarningOfASource`, and is fixed too.

Another independent tester, a model, then froze a source under 200 and 400 orders, with and without a rate limit, and saw no lapse.
