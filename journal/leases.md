# Leases: 400 ms

A holder that is paused or cut off closes no connection, so its lanes wait until its heartbeats have been missing for `lease`. A short
lease ends that wait sooner, but takes lanes from holders that are merely slow. Safety rests on epochs, so only time is at stake.

Each length was set with `--set tuning.lease=…` and run with seeds 1 and 2, in the standard shape at 3,000/s. The 32 cores were
shared, with a load average of 9 to 24.

- **Paused:** `--case T3 --only lane-holder-paused`, which stops the busiest holder for 3 s.
- **Starved:** T1 for 15 s, with all 32 stores, signers and executors pinned to one core by `taskset` for about 3 s. No node
  failed, so every move of the 51 leases was needless.

| Lease, ms | Paused: longest wait, ms | Paused: Kestrel's cores | Starved: lease moves | Starved: longest wait, s |
|---|---|---|---|---|
| 100 | 264, 265 | 5.98, 6.46 | 215, 210 | 3.2, 3.4 |
| 200 | 264, 267 | 6.35, 6.30 | 124, 99 | 3.6, 3.4 |
| **400** | 374, 398 | 5.85, 6.17 | 5, 17 | 3.5, 3.4 |
| 1,000 | 532, 530 | 5.92, 5.74 | 4, 3 | 3.4, 3.6 |

No run had a violation, and no paused run had a needless move. Each starved run also had one or two elections.

The wait follows the lease only between two other limits. Below 250 ms it is the client's, which waits that long for the paused
executor's API. Above 500 ms the leader takes back an unsigned batch after `max_check_age`, and other lanes send it. What the holder
had already journaled does wait for the whole lease. Neither run at 1,000 ms caught that, but it would miss T3's second.

I expected needless moves to lengthen the waits. They did not: the starvation itself set them, and a takeover is cheap. They may cost
more where RPC is slow, since each one reads the chain again.

400 ms stays. It has a tenth of the needless moves of 200 ms, for 130 ms more in a rare fault, and leaves room within the second.

## Starved for longer

I first ran the whole benchmark on two cores, with the chains and the load, at 1,000/s for 15 s. That says little of leases: 17 moves
at 100 ms and none at 200 ms. But p99 was 54 and 75 s, far longer than the work needs. No order was lost. I did not find the cause, and
suspect the clients' retries every 250 ms. I stopped the run at 400 ms, and did not make the one at 1,000 ms.
