# Watches in a cascade

**The problem.** A [watch's](watches-in-the-ledger.md) run is signed only on an answer younger than `max_head_age`. Each was resolved as it fired, and again if that answer was stale at its turn.
At W2's full size of 4,000 loans, the p99 of first liquidations was 50.1 s, where the same loans from a client took 40.0.

The count of first liquidations in each block showed why. It was about 200 for six blocks, and then 91, 173, 211, 107. Twelve seconds after the crash, the answers of all that still waited went stale together.
The scheduler walked the whole line, put each run to sleep and asked about all of them. Second liquidations, whose answers were new, took the blocks meanwhile. That came again every 12 s, so the work grew with the square of the queue.

**The design.** A fired run sleeps in a line of its watch's, and is resolved once fewer orders are ahead of it than 300, and those that have left the queue in the last quarter of `max_head_age`. It is shown as waiting for room, with its place.

| Option | Verdict |
|---|---|
| Leave runs in the scheduler's line, refresh its front, and stop at one that is stale | Rejected on paper. A resolver that answers slowly would hold up every client's order behind its runs. |
| One line for all watches | Rejected on paper, for the same reason between watches. |
| A fixed window | Rejected on paper. Ethereum takes 17 orders a second, and a quick chain thousands. What is small enough to stay fresh on one would set the pace on the other. |
| Let a run with a fresh answer skip that line | Built first, and dropped unmeasured. A second run may be fresh when it fires and is stale at its turn, so those would go to sleep in a crowd again. |
| Count only signed orders towards the window | Built first. Runs whose loans a rival had taken then passed at 300 a second. Whatever leaves the queue now counts, but for a revision: terms that move would widen the window with each answer. |

All runs below had four cores of a busy machine for the node, the providers and the cluster.

## W2

`test/published/run -bench W2/anvil/guarded`, beside `-bench R7/anvil/aave -enforced`. Blocks have 30M gas every 2 s.

| p99 of 4,000 first liquidations | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| From a client | 40.0 s | 40.1 s | 40.1 s |
| Through a watch, before | 50.1 s | | |
| Through a watch, now | 42.1 s | 44.1 s | 42.1 s |

That is within the fifth that W2 allows. The floor is 34.5 s. A watch adds a block or two, and the other 5.5 s are R7's own: carriers fill blocks to 85%. All 8,000 liquidations take 82 s, against 70.5.

Each takes 0.8 calls. These are seed 1's, in 90 s:

| Calls | For |
|---|---|
| 2,827 | Blocks, nearly all polls for the head, since these providers have no WebSocket |
| 1,572 | Checks and triggers |
| 994 | The resolver |
| 183 | Logs |
| 859 | Sends, nonces, receipts, tips and the rest |

The resolver is asked 3.7 times for each liquidation, where two would do: before the signature and after the trade. The trade's log asks again when it is new, and when it is final. The second is what makes a fault in finding reorgs harmless, so it stays.
All calls together are 8% of the quotas, so neither was worth more code.

With 60 loans there is room, and each next run landed in the next block, plain and guarded. On 250 ms blocks guarded ones took three, or 0.75 s. **Plain ones there took 3 to 8 blocks, which misses W2's second.** Their first runs took 6 s too. [That is the gas trial](#the-plain-miss-on-250-ms-blocks).

One run went wrong for another reason. Opening the loans in bulk had left the base fee at 1 gwei, where it used to fall to nothing. The scheduler then rightly held blocks to half their gas, and the p99 was 52 s. The setup now lets the fee fall first.

### W2 in version 9

70a418de and 658b9969 ran side by side, on the same four cores of a shared and busy machine. The seeds were 2718281828, 1414213562 and 1732050807. Every loan had exactly the liquidations that it needed.

| | 70a418de | 658b9969 | That, with a wide limit of 1M gas, on the first seed |
|---|---|---|---|
| p99 of first liquidations, s | 42.1, 42.1, 40.1 | **46.0, 48.1, 46.0** | 44.2 |
| All 8,000, s | 80.1, 82.1, 80.1 | **88.0, 90.1, 88.0** | 82.0 |
| How full the first 20 blocks were | 85, 86, 86% | 78, 77, 79% | 87% |
| Calls for each | 0.83, 0.87, 0.80 | 0.87, 0.90, 0.83 | 0.82 |
| Calls for logs; for the resolver | 181 to 186; 992 to 1,039 | 237 to 267; 958 to 967 | |

So W2 takes two or three blocks longer, and the watch is not the cause. [The wide limit](bug-751-other-mixes-of-members.md) leaves 2M more of each block unused, and without it the blocks are as full as before.
The same loans from a client took 44.1 s on 658b9969, in one run, where version 8 took 40.0. A watch still adds a block or two to that. The wide limit is a bug's fix, and stays.

### The plain miss on 250 ms blocks

An independent tester, a model, traced it with `-bench W2/anvil/plain -block-time 250ms`.

| Loans | `-gas-limit` | Runs | Blocks from one liquidation to the next | Calls for each |
|---|---|---|---|---|
| 60 | None | 3 | 2 to 11 | 43 to 54 |
| 60 | 600,000 | 1 | 2 or 3 | 7.5 |
| 4 | None | 1 | 2 | 67, mostly polls |

An order with no limit should take two estimates and four simulations. These took 10 to 13 and 11 to 18. The first runs' stories show 3 to 5 s of `no_verdict` and `signing`, with "checking and signing it takes longer than max_check_age", and under 0.3 s for the resolver.
So 60 gas trials at once outlast `max_check_age` on one anvil that serves all three providers, and are made again. On a venue whose call takes 37,000 gas, 60 next runs took one or two blocks with no limit.
**W2 is thus met with a `gas_limit`, and still missed without one.** The repeats belong to any plain order, and were not mended.

A wrong guess: a new or revised plain order waits for [a block as new as itself](blocks-since-an-order.md), which a run does not need, since its `min_block` is all that its client has seen. One trace showed a block lost so.
With runs exempt, three runs with no limit took 2 to 9 blocks, and one with a limit took 2. That is no sure gain, so the stricter rule stays.

## W1

`test/published/run -bench W1/geth` has 40,000 loans in 706 blocks, of which providers give ten at a time. Its time is to within 4 s.

| | First run | Second run |
|---|---|---|
| All armed | 36 s | 36 s |
| Calls for logs; for the resolver; their least | 441; 882; 142 and 800 | 453; 884 |
| A new loan meanwhile, from its block until it is armed | 250 to 588 ms | 198 to 562 ms |
| A new loan afterwards | 333 to 671 ms | 326 to 426 ms |
| Share of the quotas at rest | 4.5% | 4.3% |
| Loans that a crash crossed | 4,000 | 1,000 |
| p99 of their first liquidations, with the follower killed once a tenth had one | 40.3 s | 12.2 s |
| Its floor | 34.5 s | 10.5 s |

W1 allows 180 s, and 4.3 s for a new loan. The 36 s are 400 ballots, two at a time, of 180 ms each. More at once would take the providers' gas from orders, for a wait that comes once.
The kill did not show in the blocks, since a block's worth was signed already. Every loan had exactly the liquidations that it needed. All 40,000 were never crossed on Aave, which would take 12 minutes of these blocks.

## What it cost on a quick chain

`go test ./test -run '^$' -bench WatchedStops -benchtime 1x` fires 40,000 guarded stops behind the same providers, where blocks would take them as fast as they can be checked. I wrote it after the change had landed, and it showed that change to be a loss there.

| Build | p99 |
|---|---|
| Each run resolved as it fires | 7.9, 8.1, 9.6 and 10.5 s |
| Resolved when its turn is near (ac5c5e34) | 12.6 and 26.7 s |
| And the answer after a trade is no longer urgent | 10.2, 11.2 and 12.8 s |
| And other classes keep one ballot each while all the urgent ones are open | 9.6, 9.8 and 10.4 s |
| That, with a window of half `max_head_age` | 9.9 and 10.6 s. Not kept. |
| That, with a first window of what blocks could take | 10.2 and 12.0 s. Not kept. |
| The last build, where whatever leaves the queue widens the window | 8.5 s |

The old way had done all its resolving before the first trades, by accident. Now the answers after trades came among those before them, and took half the urgent ballots. An answer then took longer than the window's memory, so the window shrank too.
I first took the window's size for the cause, and the two rows that were not kept show that it was not. What remains is at most a second in ten, at 4,000 orders a second, which no real chain takes.
Killing the follower at a tenth gave 10.1 to 11.2 s in three runs of the first build, 11.9 to 14.6 s in three of the third, and 11.0 s in one of the last.
