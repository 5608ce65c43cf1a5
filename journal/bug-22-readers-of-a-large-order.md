# Bug 22: readers of one large order stopped a shard

**Found by** an independent tester, a model.

**How it showed.** A read token kept 5,000 long polls on each executor, all on one order of 1.15 MB. On four cores, other teams' urgent orders waited up to 43 s.

**Cause.** Every poll fetches the whole order from the leader each 5 s. Replies share a link with leases, work and stamps, and its queue was bounded in frames and not in bytes.

**Fix.** The bytes of orders past their first 4 KiB leave a store at 32 MiB a second for each token's reads, and as much for its writes. A reply with such orders waits for its turn, off the link, for up to 1 s. Past that a read gets 503.
Everything else is sent at once. The rule sits where every reply passes, so it also covers listings, conflicts and cancellations.

| Option | Verdict |
|---|---|
| Answer a poll that ran out with "no change" | Plain reads and conflicts would do the same harm. |
| Bound the bytes that are queued | The link and the executor would still be kept full. |
| Refuse past a rate | A cancellation by prefix pages through large orders, and would fail at its second page. |
| Delay, and then refuse | Chosen |

I first left the large order out of a write's reply when there was no room. But a single cancellation's 200 and a 409 promise that order. Such a reply is now 504, which is always true of a write.

The first fix had one rate for the whole store. An independent tester, a model, broke it within minutes: one team's reader kept the rate used up, another team's cancellation by prefix could not list its
17 KB stops, and 200 of 200 traded. The release had cancelled them. So the rate is now each token's own, and a cancellation does not share one with plain reads.
The same tester then listed 1,000 orders of 15 KB, just under the first threshold of 16 KiB, and held urgent orders up for 7 s. Now each order counts with all but its first 4 KiB.

**Tests.** `TestReadersOfLargeOrdersHoldUpNothingElse` and `TestAListingOfLargeOrdersIsSlowedAndNotRefused`. They test the new function, so they could not be run before it.

**On real processes.** None of 300 urgent orders waited over 235 ms on four shared cores, or over 46 ms on 20. The control passed.

**Cost.** A token that reads large orders that fast gets 503 for some. Executors of version 4 name no token for reads, so until they are upgraded theirs count as one token's.

## Several tokens together

Each had the whole rate, so four could fill a link. Those that have asked in the last 2 s now share it equally, and one more limit spaces their first bursts. A modest reader stays within its share, and waits for nobody.
`TestManyTokensTogetherFillNoLinkAndStarveNoOther` fails without that. It was not run on real processes. The cost is that two such readers each get half of what they did.
