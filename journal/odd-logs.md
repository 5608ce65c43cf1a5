# Fuzzing the ledger with odd logs

**The problem.** A panic in the ledger's `Apply` stops every store, and again at each start. A review named three unchecked places.

| Option | Verdict |
|---|---|
| Mutate the bytes of one message | `FuzzNoMessageStopsAStore` does that already. Its story has four plain orders, so it reaches no carrier or recovery. |
| Write a generator of commands | `TestReplicasAgreeWhereverTheyRestart` has one. It needs a new case for each kind of operation. |
| Spoil the logs that the simulation's storms leave | Chosen. Those hold whatever a real leader proposes, plain and guarded. |

One entry in 30 is dropped, gains an earlier entry's operations, or has one value altered. Two replicas apply the result, and one of them starts again from its disk after every seventh entry. They must give the same answers, orders, lanes and events.

**Result.** 2,500 seeds with four spoilt logs each gave no panic and no difference. CI runs five seeds.

**Can it fail?** With the test for a missing order taken out of `rule`, 9 of 33 seeds panicked.

**What it does not try.** Numbers move by at most three or become zero, and bytes and text are only emptied or repeated. A leader's own state beside the ledger is not run on the spoilt log.

**A fault in a judge.** Seed 2597 failed in its storm, before any log was spoilt, with "a read is stale". Since [bug 310](bug-310-included-on-one-endpoints-word.md)'s fix, a client does not see a receipt that one endpoint gave. The judge took the state from that view, and the revision from the ledger's. It now takes both from the client's.
