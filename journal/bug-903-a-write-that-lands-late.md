# Bug 903: a write that landed late lost lines of the archive

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** The upload of a day's file was cut after its body, and the bucket carried it out 15 s later. With a retention of 1 s, 50 newer orders had shrunk by then, and were lost. A real retention needs a delay of a day.

**Cause.** A day's file is replaced under one name, and orders shrank while an earlier write of it could still land.

**Fix.** Under retention, a mark is written beside a day before its file, and deleted only if that write is known to have ended at its first try. So a kill leaves the mark too.
Orders of a marked day shrink only once a spare copy has them. A spare is named by its lines, so no late write can change it. A pass that finds the file changed takes the shrunk orders' lines from the spare.

| Other options, none built | Why not |
|---|---|
| A conditional write | Some buckets ignore the condition, and say nothing. |
| Waiting before orders shrink | Nothing bounds the delay, and the retention is such a wait already. |
| A spare of every day | It doubles the archive. |

**Cost.** Three more small requests for each day's file that is written, and twice the room for a marked day, for good.

**What remains.** A mark that a kill leaves is found by a listing, which must be less late than the retention. [Bug 947](bug-947-a-late-deletion-of-a-mark.md) gave each write a mark of its own.

**Test.** `TestAWriteThatLandsLateLosesNoShrunkOrder` delays each write and deletion in turn.
