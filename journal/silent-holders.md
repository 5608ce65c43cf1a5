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

A follower that holds no lane, or only idle ones, still costs a lease. The TypeScript client still hedges after a fixed 250 ms.
