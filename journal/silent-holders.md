# A holder that falls silent

**Problem.** An executor that is paused or cut off closes no connection. Its orders waited about 430 ms in T3, where a killed one's wait 35. Two clocks cause that. The leader needs a whole
lease, 400 ms, to miss its heartbeats. And a client whose request it holds waited 250 ms before it asked another.

**Choice.** Ask, instead of waiting. A holder that has a batch and has been silent for 25 ms is asked to speak at once. If it does not within 40 ms, or three times the slowest recent answer,
its leases move. The Go client hedges a small write after six times what those usually take, from 50 to 250 ms.

Longest waits in ms, from one run each of `--case T3 --only …`, on a machine with other work (load average 21 to 35 of 32 cores):

| | Holder paused | Holder cut off | Chain's follower paused | Needless lease moves |
|---|---|---|---|---|
| Neither, at 61c641e, on a quieter machine | 431 | 422 | 386 | 0 |
| The client alone | 482 | 471 | 469 | 0 |
| The leader alone | 298 | 298 | 438 | 0 |
| Both | 71 | | 92 | 0 |

Neither is worth much alone, since each hides the other.

## What was not built

- **A shorter lease.** [It was measured](leases.md): 200 ms had ten times the needless moves on starved machines, and every executor pays for more heartbeats. A question costs nothing until a batch is late.
- **Handing the batch to another lane, and having any executor broadcast.** The invariants allow both. But they are two mechanisms, and moving the lease already does both in about 35 ms.

## What keeps it from misfiring

A slow signer or endpoint leaves a holder silent too, but it answers the question. A far or starved one answers late once, which lengthens everyone's patience for about a minute. Each executor is
asked as it connects, so distance is known before it matters. And nobody is judged unless another executor has been heard meanwhile, since it may be the leader that is not listening.

At 36,000 orders/s on three executors it did misfire: 358 needless moves in 15 s. The wait for an answer is now also twice a batch's usual time, which left 3, 1 and 328 in three runs. A millisecond more for each
of the holder's leases, of which it had 160, left 3, 2 and 0.

A follower that holds no lane, or only idle ones, still costs a lease. The TypeScript client still hedges after a fixed 250 ms.

## On separate machines

Five stores of 2 cores, three machines of 4 with a signer and four executors each, and one of 8 for the chains and the load, with round trips of at least 2 ms. The load was 3,000/s, and every audit was clean.

| Fault, one run each | Longest wait |
|---|---|
| One executors' machine is paused for 3 s | 248 ms |
| The leader is cut off from the executors and signers, but not from the other stores | 8,759 ms |
| The same, once the leader goes by heartbeats | 997 ms |

The leader already handed over when no executor was connected. But a silent connection takes 4 s to close, and it then waited 2 s more. It now hands over when several executors are connected and all have missed a lease.
[Other partial cuts](lost-links.md) were dealt with later.

Without faults there were no needless lease moves or elections in seven runs of 20 to 30 s. Their p99 was 159, 115, 77, 146, 110, 127 and 97 ms. 61c641e, in turn on the same machines, had 61, 100, 79, 72 and 73.
The 127 was with the release's client, so the earlier hedges are not the cause. That longer tail [did not repeat](separate-machines.md#version-4) on other machines, where it went by which store led.
