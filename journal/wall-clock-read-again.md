# The wall clock's tests, read again

[The wall clock](wall-clock.md) made three tests weaker, and gave a judge an exception. I am a model that did not write it. I held each against the rule of [the 60 s](../docs/guarantees.md#the-60-seconds), as it stood before the clock was built.

| Change | Verdict | Now |
|---|---|---|
| A 10 s outage in the middle of a line was tested behind two stuck calls, not three. | Not allowed. The count stands still while a chain answers no send, however briefly. | The case with three is back, as an expected failure of [bug 341](bug-341-brief-outages-count.md). |
| A test of `slot` let sound calls get no-ops behind two dear ones, with 12 s blocks. | The 60 s do not force that. The third block shows the price, so the fourth could take every call. | The strict form is back, as an expected failure of [bug 342](bug-342-a-few-stuck-calls-cost-a-line.md). |
| The audit's `outOfTime` accepts a no-op for any sent call after 38 s, or 36 s with 12 s blocks. | Allowed in part. The rule has a deadline for every call, whatever kept it. But outages must not count, and one stuck call must cost no other its try. | Each blind spot has an expected failure on a planted record, under bugs 341 and [344](bug-344-a-new-holder-clears-too-soon.md). |
| The simulation's `passOver` takes off a block that leaves out a held no-op by chance, once the spare block is used. | Allowed. A line is owed one spare block, and with 12 s blocks only for its first no-op. Nothing forces miners beyond that. | Kept, but stricter. A fork makes its blocks in no time, and each could earn a whole period. |

The audit itself is unchanged. While those two bugs are open, a strict one could fail runs of real processes by chance. Their fixes must tighten it.

The manual had dropped three promises, about brief outages, one stuck call and three stuck calls. They are back, each with its open bug.
One condition stays: if blocks leave out a stuck call's no-op until the deadline, the line must be cleared to be in time.

## A true `out_of_turn` that a judge called false

At commit 7c73d754, `TestSeeds -seed 7404 -seeds 1 -full 1 -slow 0.5` fails with "says wrongly whether it ran out of turn".
The reorg of a final block undoes a prerequisite on one chain. Its dependent runs on another at 48 s, and the prerequisite runs again at 50 s. So Kestrel is right to show `out_of_turn`.

`auditTurn` looked for that reorg only on the dependent's chain. It now accepts the mark if the prerequisite's own chain undid it, and had not mined it again when the dependent ran. With that change, the seed passes at that commit.
