# Bug 52: stray errors were learnt as limits

**Found** by independent testers, which were models. Two parts are fixed, and one is open.

**How it showed.** With a gateway's error on 1 request in 100, requests shrank to one call, and up to 513 of 1,200 orders were left unsigned. With "internal error" on 2 in 100, the rate collapsed.
With half of all sends refused at random as "over rate limit", under 2 orders a second went out.

**Cause.** One request that was refused whole taught a limit on batches. One refused poll taught its words as a rate limit's. And every refusal in a rate limit's words cuts the rate, whether or not that helps.

**Fix.** A limit on batches is believed only if the same request is refused again. Unknown words count as a rate limit's only if two polls in a row get them.

**Tests.** `TestOneRequestThatIsRefusedWholeTeachesNoLimit` and `TestAnErrorIsTakenForARateLimitOnlyIfItRepeats` failed first.

**On real processes.** The first case leaves 0 of 1,200 unsigned, with a p99 of 171 ms. The second leaves 0 of 18,000 unmined, with a p99 of 561 ms. Both controls pass.

**Cost.** One more request each time that a true limit on batches is met anew.

**Open: refusals in a rate limit's own words that come at any rate.** `TestOpenBug52RefusalsThatComeAtAnyRateAreNoLimit` shows it.
I tried to put them to the test: after a run of refusals that cuts did not end, stop cutting for as long as their share does not rise. Sixteen processes on a quota of 40 calls a second look the same.

| Rule | Half refused at random: sends a second, of 100 possible | 16 processes on 40 a second: refused a second |
|---|---|---|
| Today's | 0 | 23 |
| After 3 s, lift the limit | 90 or more | 348 |
| After 10 s, take the cuts back (commit 259cfa5) | 1 | 55 |

Both fail `TestProcessesThatShareAQuotaUseMostOfItAndAreMostlyNotRefused`. The second also misses a rate that has fallen so low that refusals no longer form a run.

A third rule cut the rate only while over 60% of the last 64 sends were refused. It got 101 of 200 through in the open test, but beside a true quota of 40 it had 69 to 89 refused a second, and beside one of 250 about 400. It fails the same test, and was not kept.

No rule inside one process can do both. To one of many that share a quota, refusals come at a steady share whatever its own rate is, which is just what random ones do. It must cut in the first case and not in the second.
Left to try: let the leader compare the share of refusals with the rate of all executors together.
