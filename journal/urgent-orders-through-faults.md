# Urgent orders through faults, and bugs 204 and 205

## Two ways to be passed

Both come from the records of an independent tester, a model. Each has a test that failed before.

**204.** An urgent guarded order was passed by 12 normal ones in 9.9 s, while the relays were down. We took it for [bug 195](bug-195-carried-out-of-priority.md), and were wrong.
While no lane could carry it, a guarded order slept for a second at a time. Lanes came back for moments, and took whatever was awake. Now such orders wake before a lane that is back is offered anything.
That replaces the wake-up for a lane that had verified its guard.

**205.** An urgent exclusive order named a lane that was changing hands. A younger urgent one of its tag passed it from another address, so the older waited a whole finality.
[Bug 53's rule](bug-53-exclusive-turns.md) let any urgent order or stop pass. Now they stay behind one that is urgent or a stop itself.
My first form was too wide. A tester found that it also held stops for 5.5 s behind a lane that was unfunded or long stuck.

## Guarded R4's four seconds

[Guarded R4 on Base had an urgent p99 of 4.2 to 4.5 s](guard-figures.md). The length of the run was not the cause. On six shared cores, full runs gave 0.9 to 2.4 s.
On 32 cores, with nine traced clusters side by side, 7 runs of 12 took over 3 s.

| Urgent p99 there, s | Base | Arbitrum |
|---|---|---|
| Before | 1.1, 1.1, 1.2, **3.1, 4.4, 5.3** | 1.4, 1.5, **2.1** |
| With the two changes to sending, below | 0.7, 1.2, **3.8, 4.4, 4.6, 4.6** | 0.8, 1.2, **2.5** |

**The cause.** On a quick machine the election can end before the news of the reorg arrives. The new leader signs nothing until its follower has read the accounts, and that read is then of an orphaned head.
In the slowest run of each row the pass took 2.0 s. The follower was then too far behind to guess at the fork, and took three more passes, of 1.8 to 2.4 s together.

I forced that order of events, and logged each call. Two providers said within 0.4 s that the block was not canonical. The read went on waiting for the third, which was browned out.

**Rule.** A read that nobody has answered ends once most endpoints, and at least two, have left its block behind. Its answers are unknown, so nothing is believed that was not before.
I considered cancelling the follower's pass on a pushed header instead. A wrong guess would set sound triggers aside, so it was not built.

**What it gained is only partly measured.** In nine more runs on 32 cores, the accounts were compared 0.5 to 1.0 s after the faults, against 3.8 and 4.6 s in the two traces above.
But that host withheld 1,589 s of CPU, so the race may have been rarer, and the runs were cut off before they gave a p99.
Three full runs on six busy cores had the reorg timed to meet the first read. They gave 1.5, 1.1 and 1.1 s, but in two the read ended first.

**Two more causes** showed in a run on Arbitrum with a p99 of 4.3 s. The table shows no gain from them on Base, and three runs are too few for Arbitrum.

| Cause | It took | Rule |
|---|---|---|
| An undone carrier waited for a bare read of the pending nonce, which hung. | 0.8 s | No transaction waits for such a read. |
| The next nonce had been sent behind the gap, and was not mined until its fee bump. | 1.5 s | Where no pending nonce shows the pool, the slots behind an undone one go again with it. Each costs a send, and perhaps a recheck. |

**What still misses.** An order in the lost blocks has already waited up to a second. The election, the read of the fork and a recheck come before its resend, which made 1.9 s in one trace.
Urgent orders come four at a time, so one such carrier sets the p99. On Ethereum two runs had a p99 of 24 and 32 s, and gaps of 48 and 36 s. I did not trace those.
R4's faults come after 15 s, when Base's guarded cascade is over. So on Base it does not test them at the peak.

## A busy follower

At a price move, the first checks overshoot the quotas. In one trace of `r3-room`, the follower's receipts were rate limited, and it was replaced after a second. The next took 1.5 s over its first pass.

**Rule.** A follower has 3 s, not 1 s, if another executor's checks have run out of time while it has owed a block. One that is dead, paused or cut off loses its lease as before, but `T3` was not rerun.
The cost is 2 s more for a follower that answers and reads nothing while others are slow too. More patience for all would have cost that every time.

| `r3-room`: 12 executors, 16 keys, old and new side by side on six busy cores | Before | After |
|---|---|---|
| Runs in which the follower was replaced | 1 of 3 | 0 of 3 |
| Crossed positions due, s | 3.8, 1.0, 21.4 | 3.2, 2.4, 3.5 |
| First stop sent, s | 0.8, 0.7, 7.2 | 0.7, 5.2, 0.6 |

That is too few runs to show a gain, and the newer build had other changes too. The slow first stop comes without any move of the lease. [It waits in line with the positions](bug-198-a-move-outlasts-its-follower.md#the-one-stop-of-r3-room), at 50 to 75 orders a second.

## Lease moves under overload (not mended)

[Four overloaded shards moved leases 817 times](separate-machines.md#version-6). I logged the reason for each move in two local imitations.

- With too little CPU there were 96 needless moves, beside three needless elections. No holder lost a lease for silence.
- With one chain's simulator stopped for 1 to 2 s at a time, there were about 200. In 65 the holder reported no current head, and 25 were for making no progress. The other 127 only evened out the leases again.

So a saturated chain is the likelier cause, since executors lose and regain it at different moments. That is not shown for the run itself.

## What the sweeps still find

`TestSeeds` and `TestGuardedSeeds` each ran 1,500 seeds, and 400 more with `-endpoints`. Two plain seeds failed.

- Seed 7231, with `-endpoints`, fails without these changes too. After an outage, normal orders passed an urgent one for seconds. The likely cause is that orders whose checks had no verdict come back in turns across priorities.
- Seed 2156 took 61.75 s to recover, against 60. One call with a `max_fee` blocked two lanes in turn, for about 26 s each.

## An independent test

An independent tester, a model, ran these rules beside 892d5754 on real processes, on an overloaded machine. No order was lost or doubled. It found that [stops waited for a stuck lane's order](bug-53-exclusive-turns.md), which is mended.

| Tried | Result |
|---|---|
| Reorgs every 2.3 s on a sequencer, with a tenth of requests 1.5 s late | The longest wait was 1.8 to 10.8 s, and 2.1 to 9.0 s before, in 19 runs each |
| Reorgs every 2 to 6 s with 1 s blocks and three endpoints | 14 to 35 s, and 17 to 32 s before. The new build's was longer in 8 pairs of 12. |
| Reorgs behind lagging endpoints, or with no pending nonce | No clear difference |
| Heavy or failing urgent members beside normal and low ones | None starved unless urgent ones alone filled the lane, as before |
| 1,500 guarded orders while the keepers were unlisted, unfunded or stuck | All that were still open ran, and plain orders went on meanwhile |
| Each executor's endpoints hanging in turn | A stop was mined within 0.8 s on both builds, so this did not reach the follower's longer patience |

No judge was loosened by these commits. No model chain or upgrade was tried.
