# Bug 52: stray errors were learnt as limits

**Found** by independent testers, which were models. Version 5 fixed two parts, and the third for sends. [One budget for each endpoint](one-budget.md) fixed the rest.

**How it showed.** With a gateway's error on 1 request in 100, requests shrank to one call, and up to 513 of 1,200 orders were left unsigned. With "internal error" on 2 in 100, the rate collapsed.
With half of all sends refused at random as "over rate limit", under 2 orders a second went out.

**Cause.** One request that was refused whole taught a limit on batches. One refused poll taught its words as a rate limit's. And every refusal in a rate limit's words cuts the rate, whether or not that helps.

**Fix.** A limit on batches is believed only if the same request is refused again. Unknown words count as a rate limit's only if two polls in a row get them.

**Tests.** `TestOneRequestThatIsRefusedWholeTeachesNoLimit` and `TestAnErrorIsTakenForARateLimitOnlyIfItRepeats` failed first.

**On real processes.** The first case leaves 0 of 1,200 unsigned, with a p99 of 171 ms. The second leaves 0 of 18,000 unmined, with a p99 of 561 ms. Both controls pass.

**Cost.** One more request each time that a true limit on batches is met anew.

**Refusals in a rate limit's own words that come at any rate.**
I tried to put them to the test: after a run of refusals that cuts did not end, stop cutting for as long as their share does not rise. Sixteen processes on a quota of 40 calls a second look the same.

| Rule | Half refused at random: sends a second, of 100 possible | 16 processes on 40 a second: refused a second |
|---|---|---|
| Today's | 0 | 23 |
| After 3 s, lift the limit | 90 or more | 348 |
| After 10 s, take the cuts back (commit 259cfa5) | 1 | 55 |

Both fail `TestProcessesThatShareAQuotaUseMostOfItAndAreMostlyNotRefused`. The second also misses a rate that has fallen so low that refusals no longer form a run.

A third rule cut the rate only while over 60% of the last 64 sends were refused. It got 101 of 200 through in the open test, but beside a true quota of 40 it had 69 to 89 refused a second, and beside one of 250 about 400. It fails the same test, and was not kept.

I concluded that no rule inside one process can do both, since to one of many that share a quota, refusals come at a steady share whatever its own rate is. That holds only for small changes of its rate.

**What was kept: a trial.** Once sends have been limited for 10 s, their rate has fallen to a crawl and no read has been refused for a minute, the limit is lifted. The trial ends when six more sends are refused than the share before it explains, or when a read is.
A true quota ends it within a request or two, and the next comes a minute later. Random refusals never do.

`TestRefusalsThatComeAtAnyRateAreNoLimit` is the open test, which failed until now, with 10% to 70% refused. On real processes the tester's 400 orders confirm in 40 s, where 207 had after 90 s. The control takes 10 s.
The cost is more refusals under a true quota that refuses only sends: 37 a second for 23, with 16 processes on 40 a second.

**Where reads are refused too,** no trial was made, since I feared that it would take their part of a true quota. I had not measured that. In a model of 1, 3 and 16 processes on quotas of 40, 100 and 250, with 20 reads a second,
trials cost at most 0.8 reads a second. So that exception is deleted. `TestRefusalsOfReadsAndSendsThatComeAtAnyRateAreNoLimitOnSends` takes the place of the open test, which failed until now.
`TestTrialsLeaveReadsTheirPartOfATrueQuota` and `TestALiftedLimitReturnsWithinASecondOnceMoreSendsAreRefused` replace the test that a refused read ends a trial.

These are the orders that were mined, of 2,400 in a minute, on real processes with one run each:

| Both endpoints refuse | Before | After | The release |
|---|---|---|---|
| A fifth of requests | 703 | 2,062 | 1,545 |
| The same, for orders without `gas_limit` | | 2,400 | 291 |
| 30% of calls | 470 | 1,588 | |
| What is over 60 calls a second | 993 | 1,127 | |
| What is over 100, for orders without `gas_limit` | 1,228 | 1,176 | |

The cost is more refusals where many processes share a true quota. In the model's worst case, 16 on 100 a second, they rose from 11 a second to 182, and as many sends got through.

## What is left

- **Checks are held to 30 to 40 calls a second** on each executor, if reads are refused at random. *Not tried.* A trial for reads would flood a true quota with checks that are thrown away, which is [bug 108](bug-108-checks-that-use-up-a-quota.md).
  `TestOpenBug52RefusalsOfReadsThatComeAtAnyRateAreNoLimitOnChecks` shows it.
- **Sends crawl until a trial begins,** which takes 10 s or more, and for good if nine in ten are refused. *Tried and failed:* the three quicker rules above. With 1% to 3% refused it takes minutes in the model,
  which gets 20 to 70 of 200 sends a second through meanwhile. On real processes, with 2% of requests refused, all of 100 orders a second got through. `TestOpenBug52SendsDoNotCrawlBeforeATrial` shows it.
