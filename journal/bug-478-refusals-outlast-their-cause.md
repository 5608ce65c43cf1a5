# Bug 478: refusals that have ended still slow a burst of stops

**Found** on real processes, by running the controls of [bug 477](bug-477-small-quota-never-learnt.md) with more refusals. The script is an independent tester's, a model. Version 6 has it too. **Fixed** in version 8.

**How it shows.** 100 urgent stops rest on a quiet chain with 2 s blocks. For 20 s, both endpoints answer a share of requests with 429 at random. A second after the last, the price falls.

| Refused | The price | Stops signed |
|---|---|---|
| 20% | Is back after 4 s | 100 |
| 45% | Is back after 4 s | 14 |
| 65% | Is back after 4 s | 9 and 92 in two runs, and 12 on version 6 |
| 65% | Stays down | 100, the last after 26 s |

The stops that are not signed rest again, so they miss the move.

**Cause,** by reading. The flow that gets through while calls are refused is taken for the limit, though here it is only what a calm cluster asks. A limit that is found twice grows back over 45 s, and nothing hastens that when urgent work waits and no call is refused.

**Fix.** [A learnt limit lapses](learnt-quotas.md) once nothing is refused and no order waits, and then doubles as fast as it is spent. With 65% refused, 5 and 18 stops were signed in two runs before, and all 100 after.

**Test.** `TestRefusalsThatHaveEndedSlowNoBurst`.

**Why no judge saw it.** One test asks that such a limit is outgrown within 11 s, and none lets stops fire meanwhile.
