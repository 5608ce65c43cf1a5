# Bug 265: the figures for funds and health were too hopeful

**Found by** an independent tester, a model. The figures are from one run of each build on real processes. The banner was read in Chromium.

| How it showed | Before | Now |
|---|---|---|
| The leader is killed under `funds_low` and `triggers_unreadable`. | The first ended until more was spent, and the second for 5 s. | Both stay. |
| "Lasts" at 2, 5 and 16 s into a flow of 400 orders a second, against the truth | 16, 7.3 and 2.6 times | 1.4, 1.1 and 1.0 times |
| "All healthy" after one endpoint of two went down, or hung | 12.1 s, 11.1 s | 3.0 s, 3.0 s |

## The pace of spending

**Cause.** It was only in the leader's memory.

**Fix.** Every store follows each lane's pace as it applies the log, as it does the tallies. From version 7 the pace is saved with the lane, so it outlasts a restart of every store too. It is in no checksum, since floating point may differ between processors. I did not have the leader propose it, which would add log entries and do nothing at version 6.

## Other warnings

The same mistake ended every warning that has a patience. After a long stall of finality, a new leader would have waited as long again.

**Fix.** A leader's report to the other stores now holds its own warnings. The next leader repeats each until it has raised that warning itself, or has ruled it out. `dispatch/legacy.go` says what rules out each kind: a signature, a final block, a whole count, or else its patience and 3 s.
One time for all kinds would be simpler, but would show `disk_full` after the very handover that mends it. `source_failing` keeps its place in the log, which builds of version 6 read.

A warning that began in a leader's last moment, or under a build of version 6, is not passed on. Nor is any after every store restarts. The new leader then finds it as it would a new fault.

## A cascade's first minute

**Cause.** The shortest average was over a minute.

**Fix.** `treasury.Rush` compares the whole chain's last 2 s and 10 s with that average, and corrects the figure. It needs ten orders, and counts each one's value as the minute's mean, so one dear call is no rush. The figure is unknown for 2 s and a block after a surge of orders begins.

Warnings and top-ups keep the minute's pace. A short burst looks like a cascade, so a warning would come and go with each slice of a TWAP. By arithmetic, the minute's pace already warns within 6 s of a balance that will last five minutes.

I first counted a rush only while orders were open. On a quick chain none are for a moment after each block, and the figure leapt to 29 and 3.1 times. Without that condition it was 2.3 times after one second, and at most 1.4 from then on.

## A dead endpoint

**Cause.** The warning waited for the 10 s after which an endpoint is given up on, though with two endpoints orders wait at once.

**Fix.** `degraded` begins once an endpoint's heads have failed for a second. The rest of the 3 s is the executor's report and the page's poll. The urgent `endpoints_too_few` still waits 10 s. An idle endpoint that hangs is noticed only when its next block is due.

## Tests and cost

| Test | Seen failing |
|---|---|
| `TestAWarningOfLowFundsOutlastsItsLeader` | Its election, as the open bug's test |
| `TestNoElectionEndsAWarningBeforeItsCause` | For each of its five kinds. The other kinds have no test of an election. |
| `TestAPaceEarlyInACascadeIsNearlyRightOrUnknown` | No. It replaces the open bug's test, with the same flow and bound, at every moment and for three block times. |
| `TestADeadEndpointIsReportedWithinSecondsAndABlipIsNot` | Yes |

A warning whose cause ends during an election can stay for up to 18 s, or 68 s for unreadable triggers on 12 s blocks. Top-ups are now planned at the old pace after an election too. There are no more calls or log entries.

**Why no judge saw it.** The tests of warnings had a steady flow and one leader, and waited as long as a warning took.
