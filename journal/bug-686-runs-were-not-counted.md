# Bug 686: a suspension's counts left out a watch's runs

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** With a watch's fired runs under it, a suspension showed "0 would have gone". Its lift then traded them all.

**Cause.** One predicate said both what would have gone and what `--cancel` takes. A lift spares runs, so the count did too.

**Fix.** They are two predicates. The count has every order, and `runs` says how many of them no lift cancels.

**Test.** `TestASuspensionCountsAWatchsRunsWhichAnyLiftReleases`, on both routes.
