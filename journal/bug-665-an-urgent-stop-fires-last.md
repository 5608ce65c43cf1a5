# Bug 665: an urgent stop waited for a large move's others to fire

**Fixed** from version 8. [A trace](where-the-time-goes.md) showed that firing 112,790 stops takes 2 to 3 s, and 500,000 take 13 s.

**Cause.** Stops fired market by market, [6,000 to an operation](bug-608-a-firing-deposes-the-leader.md), whatever their priority. The queue puts urgent orders first, but only once they are in it.

**Fix.** Each trigger's index has its urgent orders a second time, and an operation fires those first.
Making the priority a part of the one index would have changed the order in which a log of version 7 fires.

**Smaller operations lost.** The first hand-out waits for a whole one, so I tried smaller ones, in 63dfa97d.

| Stops to an operation | `R2`'s first send, mean of six runs | Its p99 |
|---|---|---|
| 6,000 | 428 ms, and 472 in another six | 11.19 s, and 11.18 |
| 2,000 | 415 ms | 11.25 s |
| 1,000 | 385 ms | 11.22 s |

Three machines ran the builds in turn. All but the first six also had two changes to the windows, which do not bind there. So the first orders leave 40 to 90 ms sooner, and the p99 does not move, since the providers' gas and the blocks set that.
The last of 112,790 stops then fired after 3 to 6 s, since each operation waits for a commit. In `R8` the sound stops are among those. So the bound is 6,000 again.

**What is left.** A normal stop in a late market still waits for the firing before its tag has a turn: about 20 ms for each thousand ahead of it.

**Test.** `TestAnUrgentStopFiresAheadOfALargeMovesOthers`, in the simulation.
