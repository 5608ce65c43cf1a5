# Bug 724: a deadline that moves leaves a watch's subject unarmed

An independent tester, a model, found it with a resolver of its own on anvil, and mended it.

**What happened.** The resolver gave `expiresAt = block.timestamp + 20`, as the manual invites. Five loans rested for two minutes. Each spent six keys, and was unarmed for 1, 2, 4 and then 8 s between them.
Those pauses double up to five minutes, so such a loan is soon unarmed for 94% of the time.

**Why.** Nothing resolved a resting subject between the slow rounds, so its run expired. An expiry within 30 s counts as a failure. A longer one has no pause, but still spends a key for ever: 40,000 loans with a minute's deadline would spend 57 million a day.
A run that expired in a backlog also lost its place.

| Option | Verdict |
|---|---|
| Count no expiry as a failure | Rejected. It leaves the keys and the lost place, and takes away what paces a deadline of a second. |
| Let a resting run outlive its expiry, since it is resolved again when it fires | Rejected on paper. It costs nothing at rest, but makes a run a second kind of order, and does nothing in a backlog. |
| **Resolve an unsigned run 15 s before it expires, or half way through a shorter life** | Chosen. The answer is an ordinary revision. Only the leader changes, and a new one plans the renewals in its first walk. |

A 12 s block may give the same answer again, so it is asked for again after half of what is left. A fixed deadline thus costs four more questions at its end.

**What remains.** Each renewal is a question and a revision in the log, so a large book wants a deadline of minutes. Renewals use the quota that orders leave. One that comes too late ends as before.

**Tests.** `TestAStopWhoseDeadlineMovesKeepsItsOneRun` had four runs in 70 s, and now has one, through an election. On anvil the five loans stayed armed for the whole two minutes. Half the storms' accruing stops have such a deadline.
