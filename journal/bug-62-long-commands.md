# Bug 62: one command or read held the shard for seconds

**Found by** three independent testers, all models.

| How it showed | Cause | Fix |
|---|---|---|
| Adopting 30,000 entries and 30,000 orders `after` them failed, with silences of up to 15 s. | `ranFirst` hashed a call for every outside transaction, for each dependent. | It asks the chain's index of calls. Its answers are the same, so it works at once. |
| The win of an `oco` set of 1,200,000 stopped the shard for 5 s. | One command ended every member. | From version 5 a command ends 4,096. No member can be signed meanwhile, and a revision supersedes it first. |
| Each page of ended orders under a tag of millions took 450 ms, and cancellations by prefix waited behind it. | It read and sorted every ID with the prefix. | Past 10,000 keys it goes back through all orders, 2,000 a page, as other listings do. |

**Tests.** `TestALargeSetIsSupersededOverSeveralCommands` and `TestAPageOfALargeTagDoesNotReadItsWholeHistory` count work, not time, and failed before the fix.
`ranFirst` has no test of its speed. On processes the tester's case adopted 60,000 in 11.1 s, with silences of up to 0.9 s, on a busy machine. Its control took 12.7 s and 1.0 s.

**Cost.** Finding old orders of a large tag takes more pages.

The other two cases and their controls passed on processes too: the win stopped the shard for 65 ms, and no cancellation took over a second.
