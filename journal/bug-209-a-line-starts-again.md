# Bug 209: a few failed sends restarted the clock of a line

**Found** by an independent tester, a model. The scenario `gap-promise` failed 2 of 28 runs on a busy machine, both times on the sequencer.
In one, the third call of a line got its no-op 27 s after the second, where its turn is 5 s. So the line passed 60 s.

**Cause.** Two seconds of unanswered sends count as an outage if nodes have said nothing of the slot for 20 s. A call in a line is seldom sent again, and a new holder knows of no answer at all.
The chain's record of that run fits this, but no log shows it. The simulation does, on the code from before [five blocks](five-blocks.md) too.

**Fix.** A stuck call's no-op that was mined in those 20 s shows that there was no such outage.

## Repeats that hang

The tester also found that the repeats of no-ops made lines later while sends hang. The likely reason is that each failure counts against an endpoint. After one that fails or hangs, the next now waits a block time.

Each cell is the late lines of 60 simulated, with three shunned calls and three endpoints.

| | 12 s blocks: 60% hang | 80% hang | 85% refused | 2 s blocks: 60% hang | 80% hang | 85% refused |
|---|---|---|---|---|---|---|
| 892d5754 | 2 | 13 | 33 | 4 | 19 | 15 |
| Before these fixes | 7 | 19 | 37 | 1 | 9 | 14 |
| That, with no repeats | 1 | 9 | 31 | 1 | 9 | 14 |
| Only the clock's fix | 7 | 18 | 13 | 0 | 2 | 0 |
| That, with no repeats | 1 | 7 | 9 | 0 | 2 | 0 |
| That, with a pause after any other failed send | 1 | 8 | 10 | | | |
| **That, with a pause after a failed repeat** | 1 | 8 | 8 | | | |

On real processes and Ethereum's model, with 60% to 85% of sends failing, 17 of 40 lines were in time at 892d5754, 8 of 40 before these fixes, and 17 of 36 after.
The rest look like bugs [33](bug-33-no-trial-of-its-own.md) and [169](bug-169-most-sends-fail.md), and were not traced one by one.

**What it costs.** In an outage that begins just after a no-op is mined, the next no-op stays on offer longer before its call outbids it: 23 s in the simulation.

**Tests.** `TestSendsThatFailBrieflyWhileALineIsClearedDoNotRestartItsClock`, `TestAnOutageWhileALineIsClearedCostsNoSoundCall` and `TestARepeatThatHangsIsTheLastForABlock`. `gap-promise` then passed 42 runs.

## What else was tried

Each case ran beside 892d5754, most of them once. No order ran twice or was answered wrongly.

- Holders were killed or paused around slow blocks, pools emptied, and calls cancelled or expired across a reorg. Outages, hidden floors, relays and carriers were tried too. No gap was longer than before.
- On anvil, a shorter chain was followed after 5 s, against 23 s. Endpoints that fell back a block caused no false reorg.
- With no quota, seven lines of 14 took 5,434 sends, against 502. With pools emptied between blocks, a line took 70 s, against 142 s.
- Behind 50 calls a second that nobody had configured, those seven lines took 142 s on both builds, and 70 s after these fixes, as with no limit. Behind 25 they took 154 s and 98 no-ops, against 184 s and 46, and urgent orders waited up to 3 s, against 0.2 s. That was not run again, or traced.

The simulation's changed judge of gaps was read: it passes nothing that the old one failed. Two shards, go-ethereum and an upgrade were not tried.

## The other failed run

Two of its four held calls joined the line about 26 s after the first, and the scenario wants all cleared within the first's 60 s. That happened in 1 of 70 runs on a busy machine.
A draft gave each such call 60 s from its own signing, as the simulation's judge does. It was rejected, because it is less strict. So the scenario can still fail in this way.
