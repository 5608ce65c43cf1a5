# Bug 275: an executor whose clock was behind signed on old blocks

**Found** on real processes by an independent tester, a model.

**How it showed.** Every endpoint was 20 s behind, and one executor's clock 30 or 60 s. The others rightly called the chain unreachable, so that one got every lane. Five orders traded on a precondition that had been false for 10 s.

**Cause.** A block's age was counted by the executor's own clock alone, though one wrong clock must break no promise.

**Fix.** Each heartbeat's answer has the earliest time that the stores agree on. A block's age is now counted from that too, and the greater age holds.
It is applied when the age is used, so it covers blocks that were seen before the first answer. No lane signs before that answer.

I did not have the leader refuse such a signature. It does not know whether the chain is idle, and the lanes would stay `healthy` while they sign nothing.

**Test.** `TestAnExecutorWhoseClockIsBehindSignsNothingOnOldBlocks` failed before the fix.
On real processes the tester's five orders now end `precondition_failed`, and none trades.

**Why no judge saw it.** The simulation's executors dated blocks by the true time, whatever their clocks said.

**Cost.** No calls. If most stores' clocks run ahead by more than `max_head_age`, every block looks old and orders wait. An executor that has never heard an agreed time, because the stores' clocks disagree too, still has only its own.
