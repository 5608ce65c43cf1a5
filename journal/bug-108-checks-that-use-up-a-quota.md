# Bug 108: checks that were too large for a quota used it all up

**Found** by CI, under the race detector, in `TestTheMainJobThroughFaultyProvidersOfChainsThatWeDidNotWrite/geth/has_a_rate_limit`.

**How it showed.** Two providers shared 100 calls a second, with a burst of 20. Eleven orders did not confirm in two minutes, while the follower and the lanes changed hands again and again.
I logged each call at the providers. In the runs that I made it always ended by itself, but for 35 s of one the executors offered 300 to 600 calls a second, and sent no transaction.

**Cause.** The quota went on work that was thrown away, and each loss made more work.

| Waste | Now |
|---|---|
| A check of ten orders takes about 70 calls, and is of use only if all are answered within 500 ms. It failed, and came again at the same size. Nothing bounded it but the room for sends, which had not been refused yet. | A check that limits crowd out halves a window on the executor's checks, and pauses them. The window grows while checks fit. |
| A read of blocks was given up after three refusals in a row, with what it had got. The follower fell behind, read more at once, and lost its lease. | A read that somebody waits for goes on for over a second of refusals. |
| Tries went on repeating refused calls after their caller had left. | They stop. |
| A refusal makes an endpoint late, which had it examined four times a second, and slow reads hedged. | While it refuses, exams are 2 s apart, and it gets no hedge from another that refuses too. |

Checks have grown: each condition is [a call of its own](bug-28-bundles.md), each order has [its own simulations](bug-34-gas-limit-too-low.md), and [two endpoints answer all of them](bug-24-one-endpoint-believed-alone.md).
I did not measure each of the four changes by itself.

**Tests.** `TestChecksShrinkUntilTheyFitAQuota` passes no order of 40 with the window taken out. `TestAReadThatIsAwaitedOutlastsABurstOfRefusals` fails with the old count. The test that showed it is unchanged.

**On real processes.** Under the race detector, six copies at once on busy cores, it took 43 to 84 s before. Five copies took 29 to 34 s after, on cores that were less busy. Side by side, with no collapse in the old one, both took about 55 s.
With the fix it then passed 30 runs of 30, six at a time, in 25 to 45 s, at a load average of about 50 on 20 cores.
After the later changes for [bug 107](bug-107-reverts-beside-a-rate-limit.md) it passed another 30 of 30, in 24 to 60 s. Three copies on five busy cores passed 9 of 9 in between, in up to 98 s.

**A wrong first version** took any check that began late on a rationed endpoint for crowded out, though it had only waited for the block. It also grew by one call at a time, and took 90 s.

**Cost.** Behind a tight quota, orders are checked a few at a time, and an executor pauses for 250 ms to 2 s after each check that did not fit.
