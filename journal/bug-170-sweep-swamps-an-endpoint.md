# Bug 170: the sweep swamped a slow endpoint

**The problem.** An independent tester, a model, rested 10,000 triggers on two endpoints, of which one ran 5M gas of calls a second. Between 2 and 11 of 15 stops did not fire in 30 s, in three runs that each followed a short quota.
They fired once the endpoint was quick again. At 10M gas the slowest took 21 s. With a third endpoint, all fired within 5.2 s.

**The cause.** The budget counts calls and not gas. The sweep kept eight reads out, and started the next when one ran out of time, while the endpoint still worked on the last.
Swept calls then went to the other endpoint. But near calls, and any that would fire, need two, and waited behind that work.

| Option | Verdict |
|---|---|
| Halve the sweep's window at each timeout | Not built. Views that hang would slow the whole book, and one read a second can already be too much. |
| Pause the sweep while most near calls go unanswered | Not built. Near views that hang would stop it for good. |
| Rest an endpoint whose turn ran out of time | Not built. It would get a full share again after each rest, which is many seconds of its work. |
| **Ration a turn that missed a call which another turn then answered** | Kept |

The sweep has six turns, which the endpoints share. A rationed turn may have four calls out. That doubles every 15 s, and ends after two minutes. The rest go to the next turn.
So a slow endpoint is overrun by at most twice, once in a minute or two. A view that hangs is answered in no turn, and an outage of all leaves the turn that answers first free.

| The tester's case, one run each, side by side | Stops that fired in 30 s | Slowest | Oldest reading at the end |
|---|---|---|---|
| Before | 4 of 15 | | 40 s |
| After | 15 of 15 | 12.6 s | 4.7 s |

**The cost.** One lost request can ration a turn. Its endpoint still has one or two others, so a wrong endpoint may hide a far trigger for one more round of 6 s.
Direct calls are not rationed, since what stops those is a quota, which the budget already shares out.

## An independent test

An independent tester, a model, had two endpoints of three hang on large reads for 12 s. That rationed all their turns, so the third read nearly the whole book alone. It was wrong, and hid a move from a far trigger among 6,000.

| Build | That stop was sent after |
|---|---|
| Without rations | 0.6 and 3.5 s |
| With them | 44, 81 and 87 s |
| **With two turns in a row always free, where three or more endpoints share them** (2e9b9c9e) | 1.3, 1.5, 1.6 and 4.0 s |

Those two turns are two endpoints'. If one of them is swamped, two are still left for the near calls: with two of three at 5M gas a second, 20 near stops were each sent within 0.3 s, as before.
Two endpoints keep the old rule, since a wrong one stops every trigger there anyway. Letting quick answers grow a ration was not built, since the sweep sees a read's end only at its next pass.
