# Bug 111: a stale source blocked fired stops under `healthy` (partly open)

**Found** by an independent tester, a model.

**How it showed.** Stops had an on-chain trigger, and a call with `append`. The source repeated an old price. 20 of 20 fired and went back to rest for 40 s, with no warning.

**Cause.** A stop's first failed check sent it back to rest, which forgot its evidence. So nothing ever saw that its bytes stayed the same.

**Fix.** A stop that reverts with a source's bytes is weighed like any other order. It stays `queued` while its source is in doubt, and rests once the failure is its own, or its trigger is false.
It still rests at once if a call was signed with its feed in the last 2 s and any lane may send it, so that a cascade's reverts cost no cross-checks.

**Test.** `TestAFiredStopWaitsForAStaleSourceUnderAWarning` fails without the fix. On real processes `status` warned of `source_failing`, and all 20 confirmed once the source mended.

**Cost.** At a quiet time such a stop takes about 5 s to go back to rest, and a cross-check each time. It is checked about once a second meanwhile.

**Open: many such stops at once.** With 1,500 such stops past their limit price, an independent tester, a model, counted 265,000 RPC calls in 30 s, where the release made 98,000. Other orders' p99 was 2 to 3 s, and 0.8 s in the release.
Without the inquiry's fetches, a run on a busy machine still gave a p99 of 1.5 s, and once the price was back the stops took 8 s at the median to be signed, and 30 s at most. All confirmed.
Each stop has an inquiry of its own, which `TestOpenBug111StopsThatRevertAlikeBesideASoundSourceShareAnInquiry` shows. One that clears a source could let the feed's other stops rest at once. That was not tried.
