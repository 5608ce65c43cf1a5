# Bug 942: a nearly full target stopped the backup for good

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** The backup began a new series, whose base did not fit. Logs that were long past `keep` would have made room, and were never deleted. A restore lacked all since the outage.

**Cause.** Nothing was pruned until the series had its base.

**Fix.** A series without a base prunes the others, and so does a backup that cannot even write its label or its first log. It leaves its own objects alone, since the base may need any of them.
The two bases that are always kept are first those of the stores' own last series. Otherwise a rehearsal's newer bases could take their place, while the cluster had no other.

**Cost.** The shelf is listed during that time too.

**What remains.** Nothing is pruned while the newest base is damaged, since an older one may be needed. A target that is also full then needs room from its operator.

**Tests.** `TestAFullTargetIsPrunedForASeriesThatHasNoBaseYet` and `TestARehearsalsBasesDoNotTakeThePlaceOfOursWhileWeHaveNoNewOne`.
