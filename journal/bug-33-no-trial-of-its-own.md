# Bug 33: sound calls were given up with no trial of their own

**Fixed** by [counting wall time](wall-clock.md), which has the figures and the costs. Version 6 had left lines on 12 s blocks late by a block or more: when a no-op missed its block, when sound calls stood among stuck ones, or when blocks took other calls of the same head.
Their tests are in `lines_in_time_test.go` and `lost_noops_test.go` of the simulation, and in `slot/lines_test.go`. All had been expected to fail.

One part is **open**. Calls that were signed before version 6 take turns without a deadline, since a no-op ends their orders. On real processes ten shunned ones took 70 s.
The test is `TestOpenBug33ALineIsClearedInTimeBeforeVersion6`.

The rest of this page tells of earlier versions.

**Found** earlier for a line behind two shunned calls, which [was a choice](giving-up.md#a-line-on-12-s-blocks). An independent tester, a model, showed that on real processes, and another found the case of a fast chain.

**How it showed.** On Ethereum's model, 12 of 12 sound calls behind two shunned ones failed. On a chain with 200 ms blocks and Base's preset, sound calls behind a no-op were given up a second after their turn.

**Cause.** One rule gave up the rest of a line when the 60 s ran short. Behind a no-op, a trial was counted in blocks alone, and needed no raise.

**Fix.** That rule and its four special cases are gone. A call is given up only for an obstacle of its own, or after blocks have skipped it as the first, with a raise where one is possible.

| Blocks | The trial behind a no-op |
|---|---|
| Over about 3 s | The full one. A shorter one would lose a sound call whenever builders passed it over once or twice by chance. |
| Quicker | One raise that has stood for a round by the clock, and a round and a block as the first |
| Quicker, behind an ignored call, in a line too long for that within the 60 s | One block as the first. After two ignored calls in a row, all behind have had their raise at once, so that it has stood by their turn. |

**Tests.** `TestEachIgnoredCallHasItsOwnTimeAndCostsNoOther`, `TestALineOfIgnoredCallsIsClearedInTimeWhereBlocksAreQuickEnough` and `TestShunnedCallsOnSlowBlocksCostNoOtherThroughTakeovers` were written after the change,
in place of tests that demanded the old rule. `TestARaiseGetsItsTimeOnAChainThatIsFasterThanItsPreset` failed before the second step below.

**On real processes.** None of 12 sound calls failed behind two shunned ones, and the line took 96 s. With one shunned it took 60 s.
**My first fix (9f2aa69) still lost 2 of 12 on the fast chain:** a bump from 30 s before counted as the trial's raise. Now only one made once the call could be overdue does (56982d3). Two runs then lost none, as did one with 50 ms blocks.
That case blocks its lanes with too low a gas limit, which no longer holds a lane. I ran it before that change, and it now needs another blocker.

**Cost.** One span of 60 s clears 128 ignored calls with 250 ms blocks, 28 with 1 s blocks and 12 with 2 s blocks. With 12 s blocks each after the first takes 36 s, so a lane of 16 takes ten minutes.

## A line of forbidden or unreadable calls

Deleting the rule made such a line slow. An independent tester, a model, saw about 55 of 120 cleared in 60 s with 250 ms blocks, where the release took 50 to 52 s for all.

| Cause | Now |
|---|---|
| A call that needed no bump was first tried in its turn. | Once the first call has been shut out of a raise for 5 s, calls behind it are offered one. Those that signers or endpoints shut out too get their no-ops with it. |
| A refused or unread call rested for a second, so the first four took every check. | They take turns, and one refusal bars every call of that function. |
| A stuck lane got another lane's call to compare with only at the next block, which cost one of 12 s. | It gets it at once. |

A call whose check merely fails before its turn is not cleared with them, since it may rest on a call ahead.
`TestALineOfBarredCallsIsClearedTogether` failed first in 8 of 12 cases, as did `TestOneRefusalBarsEveryCallOfThatFunction` and `TestSoundCallsInALineOfBarredOnesRun`.
On real processes, 120 unreadable calls took 33 s, and 120 forbidden ones 26 s. With one shunned call, the other 119 confirmed.

**My first version lost sound calls.** An independent tester, a model, made one read in ten slow, and 7 of 60 pooled calls behind an unreadable one were given up: two checks that timed out had shut them.
That now takes four in a row, and two more for each of the last 16 controls that failed. My first mending still barred a later call after two, and lost one on 6 of 400 seeds of `TestChecksThatFailByChanceClearNoSoundCall`.
The original lost one on 2, and the present rule on none. The test keeps those seeds. Two runs of the tester's case lost none.

**It also raised the whole line.** Behind a quota of 90 calls a second, the checks and resends of 60 sound calls starved the lane, and the same tester saw the gap open after 100 s, where the release took 40 s.
The search now starts with three calls, and goes on only as far as it finds trouble. `TestALongLineOfSoundCallsBehindABarredOneIsNotRaised` failed first. That case took 25 to 26 s in four runs, and 120 unreadable calls take 35 s.

**Cost.** A few sound calls behind a shut one pay twice the market's tip. A shut call behind it is given up although a pool may hold it, and miners might have taken it.

**Two tests were looser than they needed to be,** as the same tester found. `timeGaps` restarted the clock for any `unincludable` no-op while miners shun, and now does so only for a call that they shunned.
`TestAnOrdersOwnMaxFee` gives its third call 48 s more than the first two. A second model found that right: miners ignore that call, so it needs a trial of its own.

## What is left

| Part | | Test, expected to fail |
|---|---|---|
| A line of ignored calls on 12 s blocks outlasts the 60 s | **No fix is possible** that [spares sound calls](slot-decision.md#with-12-s-blocks), since a block reveals one call and there are five. | `TestOpenBug33ALineOfIgnoredCallsOnSlowBlocksIsClearedInTime` |
| The one-block trial loses the first sound call behind a long line, if a builder passes it over just then | **No fix is possible** that also clears 128 in time. That call looks like an ignored one, and the 35 s after the first no-op hold 140 blocks, not 256. | `TestOpenBug33ASoundCallInALongLineOutlastsOneBlockThatPassesItOver` |
| A line of calls whose checks each run out of time | **Tried and failed.** A lane makes one check at a time, and 60 s clear 8 of 400. Giving a call up for one such check, in place of three, cleared only 22. Checks side by side were **not tried**: they would slow the endpoint by which the lane tells an outage. | `TestOpenBug33ALineOfCallsWhoseChecksAllTimeOutIsClearedTogether` |

## Pools that lose a no-op

A second reader, a model, played `TestGapsFillAmidFaults` with 12 s blocks, which that test does not draw. Thirteen of 60 seeds left a gap of 60 s, and the same 13 did without the fix of bug 190.
None of 100 failed without faults, nor with every fault but the emptied pools.

A line is signed just after a block. Three blocks skip it, the fourth mines the first no-op, and the fifth clears the rest at 60 s. The judge does not count the first, so it lets one lost block pass, and not two.
The seeds below are of 9b785f8c, with both of the story's paces replaced by 12 s.

| Cause | Evidence |
|---|---|
| **A lane looks at the pools only after a block or a takeover.** So a loss at any time in the 12 s costs that block. | In all 13, the pools were emptied between a no-op's block and the next one, which then mined nothing. In seed 36 that was 10 s ahead of it. |
| **A lost no-op passes for a cheap one.** With one round left, its raise goes to the ceiling: from 0.033 to 100 gwei in seed 22. Once it is mined, `outpriced` takes that for [a market that no call can pay](bug-165-tip-over-the-ceiling.md), and the clock starts again. | In 9 of the 13, the first no-op missed its block. In seed 22 the calls behind it then got bumps at 60 s, and no no-ops. So one loss can cost far more than one block. |
| **A pending nonce cannot vouch for a no-op.** Late gossip brings the replaced call back into an emptied pool, and the nonce counts that. | Seed 137, once the lane read the pending nonce between blocks |

### Mends that were tried

[Other rules](five-blocks.md) took their place. Under the judge of that time, each row counts the failures of seeds 1 to 600.

| Once the first slot's patience is used up | Failed |
|---|---|
| As it is | 142 |
| Read the pending nonce each second | 9 |
| Read it four times a second | 5 |
| That, and send no-ops again each second | 2 |
| That, and raise no no-op for a block that nodes had lost it for | 1 |

With the last, the guarded story went from 39 failures in 200 to none, and the private one from 36 to 2. It costs such a lane up to four reads a second, and a send a second for each no-op.

**What they leave.** In seed 512 the pools were emptied 0.12 s before one block and 0.23 s before the next. Quicker reads would only narrow that. A block to spare would have to come out of the first call's three.
Behind relays no pending nonce shows a loss, so the second cause stays there (private seed 102).

**Wrong guesses.** The first two traces suggested that only a loss just before a block mattered. Next I blamed the raise that a call is owed behind a raised no-op. Taking it away at 60 s changed no seed, since the clock had started again.
