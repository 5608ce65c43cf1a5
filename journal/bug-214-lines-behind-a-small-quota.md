# Bug 214: behind a small quota, lines of stuck calls passed 60 s

**Found** by an independent tester, a model. On 12 s blocks, 16 stuck lanes behind 40 calls a second took 130 s, and seven behind 25 took 154 s.
[The mixes](mixes.md) showed worse. With 16 lanes and 25 calls a second, nothing at all was mined until the quota was lifted, above all after a leader's death.

**Cause.** We had guessed that the clock stood still while rechecks waited. That was only a part: with [the wall clock](wall-clock.md), 10 of 32 mixes were still late, most by minutes. A count of the calls by kind showed the rest. The quota was spent on reads that were refused in part, and so made again, while under one transaction a second got through.

| What spent it | Fix |
|---|---|
| A lane without credit could still recheck a call each second. Sixteen lanes asked three times the quota. | That period grows with the lanes and with the quota's time for one order. A new holder begins with a whole one. |
| A no-op was signed only after a read of the nonce, the gas and the tip. That cost several times its send, and was repeated until it got through whole. | Without credit, a no-op is signed with no read. |
| Each failed recheck was followed by a trial of a no-op, to tell it from an outage. | None is made without credit. |
| While the follower was behind, the leader had every nonce read each 750 ms. | It waits for as long as the quota needs. |
| The leader replaced a follower that took 2 s over the accounts, and the next began again. | The same wait is its least patience. |

I had meant to bound what a lane signs by the quota as well. That was not needed. An order's check and send cost more than its no-op, and a stuck lane takes no more orders, so a steady quota has already paced what it must clear.
One that falls to a small part of itself, with thousands of calls signed, can still be too small for their no-ops.

Two stand-ins of the simulation were harsher than the executor, and misled me. Its follower never picked receipts, so 200 ms blocks alone cost four times the quota. And it gave the accounts 1 s, for which I built a read in pieces before I saw that the real one has 20 s more. I took that out again.

**Tests.** `TestLinesAreClearedInTimeBehindASmallQuota`, and `TestASmallQuotaIsNotSpentOnReadsAlone`.

**Rerun.** On real processes, with 16 stuck lanes, 25 calls a second and the leader killed, one run each:

| Blocks | Before | Now |
|---|---|---|
| 12 s | 182 s, when the quota was lifted | 48 s |
| 2 s | 184 s, the same | 34 s |
| 200 ms | 179 s, the same | 35 s |

**Why no judge saw it.** No story had both many stuck lanes and a small quota. The mixes have 96 such.

**Cost.** Behind 25 calls a second, a lane without credit may wait some 20 s for a bump or a resend, and a hung follower keeps its lease for about 7 s. At 300 calls a second those are under 2 s and unchanged. A no-op that is signed with no read may be for a call that has just been mined, which wastes its send.
