# Bug 341: an outage uses up a line's time, and costs sound calls their tries

**Open in part.** An independent tester of [the wall clock](wall-clock.md), a model, found it on real processes. The manual was first reworded to allow it. The promise is back.

**How it shows.** With 12 s blocks, five sound calls stand behind a stuck one. After 30 s the stores lose their majority for 19 s. All six calls then get no-ops, though the count should have started afresh.
In the simulation, 15 s do the same. So do 27 s and 40 s, if the loss begins after 33 s. With quick blocks, 10 s of unanswered sends cost the sound calls behind three stuck ones their tries.

**Cause.** An outage was taken off the clock only once it had lasted 20 s. A lost majority never restarted the count, and a new holder went back to the journal's age.

**Mended.**

- The leader notes any break of over 4 s without a leader or an executor, and tells the holders when it ended. It measures from the log's last command, so a lane with an open nonce now saves its clock every second, even while it is cut off or paused.
- That record says when the lane was last in touch, so an outage keeps its length through changes of holder.
- An outage leaves the clock after 6 s. Unanswered sends need 10 s, or 11 s with 12 s blocks, since [chance does that too](bug-169-most-sends-fail.md). [Turns may borrow 10 s](bug-342-a-few-stuck-calls-cost-a-line.md), which absorbs briefer ones.

I played seven kinds of outage, of 4 to 30 s, at nine ages and three block times, behind as many stuck calls as the manual allows. Of those 945 runs, 274 cost sound calls their tries before, and two do now.
With 6 s for sends too, 3 of 300 lines were late while nine sends in ten hung, against 1 with 10 s and with 20 s.
On real processes, with two of three stores paused for 19 s, the tester's line got six no-ops before and one after.

**Cost.** An election that takes over about 3 s restarts the count. Below version 7 the log's last command has no date, so a new leader sees no break, and the count only stands still.

**What is left.** A lane that has nothing to send does not notice that nodes refuse sends. With 12 s blocks a line has no second to spare, so what was counted meanwhile can cost it a block.
Asking the nodes every second would show it, and spend quota on every waiting lane. It was not built.

**Tests.** `TestABriefOutageCostsNoSoundCallItsTry` failed first in 17 of its 28 cases. `TestOpenBug341AnOutageThatIsNoticedLateCostsNoSoundCallItsTry` is expected to fail.
No judge saw it, since they use outages only to excuse a late no-op, and never to object to an early one. Two expected failures show that of the audit, which stays as it is while real runs can meet the rest of this bug.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** A lane is blind only because it sends nothing while it waits. Repeating its first transaction every second would show a refusal at once, for some quota. That is not built.
