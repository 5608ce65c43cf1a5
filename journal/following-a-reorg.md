# A cascade through an election, a reorg and a brown-out

**Problem.** In case R4, urgent orders waited about 5 s at the faults. The targets are a p99 of 1.5 s, and 3 s at most. We had blamed the hold for unread blocks, and were wrong.

Every observation, batch and RPC request was logged. Unless it says otherwise, a figure is one run on Base with seed 11, with the whole cluster on four cores of a busy machine.
Guarded runs gave their urgent orders 20 or 30 s to arrive, where the case gives 60. So more of them meet the faults.

## Where the five seconds went

A new leader signs nothing until its follower has reached the head and compared the nonces. The election took 0.16 s, and that took until 5.19 s.

- The ledger found the fork by asking for a block 1, 2 and then 4 back. Each step read every block up to the head, and every account: 0.3 to 0.8 s.
- The leader counted no step as progress. It moved the lease after 1 s, and again after 3 s. Each new follower began the search again.

Mending that showed a second fault. The other guarded orders fell from 950 a second to between 50 and 500, for as long as the provider was weak.

| Cause | Seen as |
|---|---|
| Late batches cut the window, and were split in four. A carrier is one call, whatever it holds. | Carriers of 1 to 9 members |
| A new leader's orders joined their markets only when their turns came. | Up to 24 markets in a carrier of 25 |
| A poll that found a pushed block replaced made every push cost a poll, for a minute. | 100 to 250 polls a second |
| While an unreachable endpoint is the first to push a block, no head is current. A check that ended then was priced on an empty header. | "A block holds 0 gas", and a nap |

## What each change gained

| Guarded. Each row adds to the last. | Urgent p99 | Others' p99 | Gas an order |
|---|---|---|---|
| None | 6.9 s | 25.2 s | 187,000 |
| The first step goes back a second of blocks, deeper steps count as progress, and pools are read beside accounts (2e5b0f07). This run has the [tighter format](filling-blocks-with-carriers.md) too. | 1.9 s | 31.4 s | 195,000 |
| Fewer polls (7f67a014), markets after an election (30df8ec8), and a first form of whole carriers | 2.9 s | 20.2 s | 169,000 |
| The window's floor is a carrier for each lane (28b05e0e), pricing on the check's head (548249e4), two endpoints (76efbfc6), and [no rehearsal](batching.md) | 0.9 s | 11.9 s | 165,000 |

The changes within a row were not run apart. Each cause in the list above was seen to go from the log, but for the last, which has a test.
The first form of whole carriers let a batch exceed its share of a small window. Two batches then filled it, and urgent orders waited behind them.

Four more changes came from the logs of plain runs. None has been shown to move the p99 by itself.

| Change | Why |
|---|---|
| A term's first read guesses at a reorg if pushed headers are missing (cd20f799). | Nodes push only the new head, so the fork showed only after a wasted read of 0.3 to 0.5 s. It now takes one read. |
| That read gets 2 s before the lease moves. | One took 1,013 ms, and was thrown away 2 ms before its end. No run below has this change. |
| A new leader's urgent orders go ahead of the backlog, by 0.4 s at most (8c6ddea5). | All lanes began at once, and half the urgent checks came too late. |
| An endpoint that has just refused calls leads no read (7f7f4e0d). | A check waited 0.36 s for its leader's repeats, though two others had answered. |

No check, comparison or hold was removed. A shallow reorg now costs the receipts of up to a second of blocks that had not changed. So can an election, where endpoints are polled.
A member that does make its carrier late now costs its companions two more tries before they are parted. Urgent orders are still parted at once.

## Where it stands

**The p99 still misses.** The guarded runs had new seeds, on an idle machine of 32 cores. The plain ones had new seeds and the full 60 s, side by side on four busy cores. No order was lost.

| | Urgent p99, s | Slowest, s | Longest gap, s | Others' p99, s |
|---|---|---|---|---|
| Guarded, Base | 1.48, **2.12**, **1.87** | 2.0, 2.1, 1.9 | 2.4, 2.7, 2.6 | 11.1, 11.3, 11.3 |
| Guarded, Arbitrum | **1.74**, **1.54**, 1.17 | 2.6, 1.5, 2.7 | 3.9, 4.0, 2.9 | 16.5, 17.5, 16.0 |
| Guarded, Base, two at once on four busy cores | **3.2**, **1.8** | **3.2**, 1.8 | 4.0, 2.2 | 17.3, 14.4 |
| Plain, Base | **2.8**, **1.7** | **3.2**, 2.5 | 3.5, 2.2 | 149, 167 |

In the two logged guarded runs, the slowest urgent orders had fallen due 0.6 and 1.0 s before the faults, and so in time for the blocks that were lost. The fork was reported 1.1 to 1.2 s after the faults.
A lane sends such a slot again only once the ledger has undone it. Sending it on the pushed header alone might save 0.3 s, but only the ledger knows what else the reorg has undone.

Plain urgent orders also took up to 2.8 s in a cascade's first seconds, with no fault. That is [the first overshoot of the quotas](calls-of-a-cascade.md#the-overshoots).
A fault at that moment is worse: with 800 orders, urgent ones took 3.5 and 4.9 s, since the follower was already ten blocks behind.

## An independent test

An independent tester, a model, made reorgs of 1 to 85 blocks under guarded load. Most came with an election, or with an endpoint that lagged, froze, left out transactions or served a fork of its own. On anvil and go-ethereum some left the chain shorter.
Every order that fell due ran once, and was reported truly. Beside a lagging or forked endpoint, plain stops were signed about as soon as by version 5. It did not try reorgs behind quotas, or with 12 s blocks.
