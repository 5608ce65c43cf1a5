# Checking an order while it is being saved

**Problem.** Between machines, T1's median alone used up its 25 ms. An order waited for six round trips in a row: to an executor and
back out to the chain, two commits, a check and a signature. Adding 1.8 ms between zones added 9 ms
([separate-machines.md](separate-machines.md)), so no tuning of one step would do.

The first commit saves the order, and nothing that the check or the signature needs comes out of it, except the order's ID.

## Options

| Option | Verdict |
|---|---|
| The leader applies an entry before it commits, and holds back replies | Not built. A leader that loses its term would have a state to undo, and checkpoints would have to avoid it. |
| The leader predicts IDs | Not built. One wrong guess shifts them all, and two submissions with the same call but other preconditions look alike to the ledger. One's check would then serve the other. |
| The executor that takes the request checks it | Not built. Batches would form from one executor's few requests, and the lane that signs needs its own address in the simulation. |
| **Lanes know the order by an alias, and the leader swaps in the ID** | Built (`f9820dd`). The ledger and the log's format are unchanged. |

A write that arrives before its orders are saved waits in the leader. It is cut short before any order that was not saved, so such a
signature never reaches the log. An alias is tied to its own submission's result, never to the key: the first of two submissions may expire
while the second is saved. Only revision zero goes early, because only there does "saved" always mean a new order.

A wrong guess costs the rest of its batch a second check, so the key is looked up first. That lookup is a twelfth of the leader's time under
its lock at 30,000 orders/s.

## Figures

T1 for 15 s on virtual machines with round trips of about 2 ms, two runs each, taken in turn. Each store and signer had a machine.

| | p50, ms | p99, ms | Accepted p50, ms | Kestrel's cores |
|---|---|---|---|---|
| Before | 27.5, 28.6 | 39.9, 42.4 | 12.3, 13.0 | 6.9, 7.0 |
| Early | 22.4, 22.9 | 31.2, 36.8 | 12.5, 12.3 | 6.8, 7.3 |
| **Early, two entries in flight** | 20.0, 20.5 | 28.7, 30.8 | 10.2, 10.6 | 7.2, 7.6 |
| Early, four in flight | 20.6, 20.5 | 29.0, 30.2 | 10.7, 10.6 | 7.7, 7.6 |

On one machine, one run of 12 s each, early took p50 from 9.9 to 8.7 ms and p99 from 15.5 to 13.2.

Two entries in flight had [lost twice](leader-lock.md) on one machine, where a commit is mostly CPU. Between machines it is mostly
waiting, and an order no longer waits out someone else's commit before its own begins.

Under heavy load neither change does much for the tail. One shard on those machines, at 20,000 orders/s for 15 s:

| | p50, ms | p99, ms |
|---|---|---|
| Before, one run | 66 | 303 |
| Early | 51, 50 | 122, 145 |
| Early, two entries in flight | 53, 39 | 125, 125 |
| Early, three, one run | 40 | 119 |

## What is left

Five round trips and one sync remain, and on that network they come to about 13 ms of the 20. The rest is pacing and work. Signing while
the check runs would save one more, but a signature would then exist for an order that failed its check, so it was not tried.
