# Watching a chain

**The problem.** A [watch](watches-in-the-ledger.md) must find every subject that a contract's logs name, and keep its answer current. Endpoints drop, invent and refuse logs, the chain reorganises, and the follower can die at any moment.
The resolver is a stranger's code, and anyone can make subjects. This page is the follower's half: `internal/executor/watch` and `internal/contracts/resolver`.

## The design

**Logs are read twice.** The first reading is near the head, and is only for speed. The second is of final blocks, and only it moves the cursor. It is also what reads old logs.
So the saved cursor needs no handling of reorgs, and a fault in the finding of reorgs delays a subject but cannot lose it. The price is one more call for each endpoint in 5 s.

**Each endpoint reads at its own pace,** with its own size of range. Its progress counts once the subjects that it named have been reported, and the cursor is the second-highest progress.

**An answer is two endpoints' equal bytes at one block's hash,** subject by subject. A third is asked if one fails, is slow, differs or reaches fewer subjects.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which lens? | A second one, for resolvers | The first keeps 256 bytes of a result, and a stop's answer is over 1,000. Reading it in windows would run the resolver five times. |
| How is an answer decoded? | By 100 lines that take only the canonical encoding | go-ethereum's decoder lets parts overlap, so 16 KiB can stand for megabytes. It is the oracle of a fuzz test instead. |
| How does a resolver say "nothing"? | A whole answer with `owed` false | An empty reply is also what an address with no code gives. A trigger with a call and no `op` is refused too, since the order would go at once. |
| Who picks endpoints? | The watcher's core | The endpoint core's requests time each answer, so a call of 50M gas would mark an endpoint late for checks. They also want one question for all, where each endpoint has its own limit on ranges. |
| How is a reorg found? | By parent hashes, or one call for a header where a head was skipped | The follower may never see a block that the watcher read. Overlapping ranges would read a cascade's logs many times. |
| Whose quota? | That of checks for a subject whose trade waits, and that of sweeps for all else | Calls of checks never wait for credit, and those of following go first. An endpoint that invents logs would have starved orders through either. |
| Endpoints differ on a subject | It is reported as unknown after four ballots, and asked about again every 13 s at most | It would hold the cursor for ever, and a resolver that reads the node's own settings can cause that. |

## What the tests found

The core's own test has a model chain and a leader with no slow round, so that nothing mends the watcher's faults. Its first run failed many of its 100 seeds.

| Fault | Mended by |
|---|---|
| A liar and one honest endpoint had the head, and the third was always a block behind. So it was never asked, and the dispute never ended. | A dispute waits 2 s for a further endpoint. |
| An honest endpoint whose gas reached few subjects made the rest count as disputed. | Only a subject that every vote reached is disputed. |
| The first design held the cursor at the oldest unanswered hint, in one queue. One endpoint that invented logs stalled the cursor or starved real subjects, in about one seed of 140. | Progress and queues for each endpoint, which take turns. That replaced the holds. |
| After a reorg to a shorter chain, lagging endpoints agreed on a block below the final one, and took back what a final log had changed. One seed of 1,500. | No answer is read below the final block. |

1,500 seeds then passed. In the whole simulation, `TestWatchedSeeds` and its guarded twin add a venue that refuses no repeat and logs no trade, with the slow round off.
They draw reorgs of traders' calls, false logs, short ranges, a paused follower, a changed resolver and dust, beside every other fault, restores and two shards among them. No version has traded twice in any seed.
They found that a dispute's retries ended with their follower, and the faults that [the other page](watches-in-the-ledger.md#evidence) lists. The invariants were written after the code, and not before.

A later seed of the core's test had a real subject wait behind a liar's inventions. A subject that a ballot put back kept only its place in the queue that it had been taken from. It now has one under each who named it.
`TestEveryFaultOfWatchesTogetherSeeds` makes sure that one storm has two shards, a restore and all of those faults. Its 800 seeds passed, and one of 4,000 ordinary ones found [bug 692](bug-692-logs-of-a-replaced-final-block.md).

`TestWatchesOnAnvil` has those faults beside real processes and anvil, and a venue that refuses no trade. Its judge reads only that venue's logs, on every branch: no version trades twice, each trade was due in some block, and none is left open.
Three seeds, plain and guarded, were clean: about 2,800 trades through 175 reorgs and 22 restores. With runs' sets removed, and the watch blind to what had traded, it showed doubles on both routes.

Of three safeguards that were removed in turn, the core's tests noticed all. Forty seeds of the simulation noticed none, so each now has a scenario there.

## Old logs behind providers

Case W1 asks for 40,000 loans in 3 minutes, and a new one within two blocks and 300 ms. It was run once with stops in place of loans, which cost the resolver far less gas, by a test that was not kept.
They lay in 40,000 blocks of the default simulated chain, behind the three ordinary providers, each of which gave 500 blocks' logs at a time. The cluster was `dev`'s, on four cores of a busy machine.

| | |
|---|---|
| All armed | 25 s, with 738 calls for logs and 1,196 `eth_call`s, which include the triggers' |
| A new stop meanwhile, from its block until it is armed | 136 to 761 ms in 11, where 800 are allowed |
| A new stop afterwards | 135 to 300 ms in 8 |
| At rest | 12 calls for logs a second: one for each endpoint and block |

Two ballots of 100 are open at a time for old logs, so round trips set that pace, and not the quota. [The full case](watches-in-a-cascade.md#w1) has since been run on Aave.

A real venue's history is far longer: 30 million blocks at 10,000 a call are 3,000 round trips. So an endpoint that is behind is asked for up to four ranges at once, one more after each that it answers. A failure sends it back to that range, and to one call.
In the core's model, 100,000 blocks at 100 a call took 16.8 s where they had taken 44.8, in as many calls. More at once was not tried, since these calls share their part of the quota with the sweep of triggers.

## Aave V3

A scaled debt looks like the natural version, and is not enough. A borrower can borrow back to exactly the one that was liquidated, and would be safe for ever. The resolver adds the index of the borrower's last change.

Case W2, guarded, with 2,000 loans on anvil behind three providers, 2 s blocks of 30M gas, and seed 1. These are single runs on four cores of a busy machine.

| | Through a watch, two runs | R7: the same count from a client |
|---|---|---|
| All found in old logs and armed | 2.0 s, to within a block | |
| p99 of first liquidations | 26.1 and 28.1 s | 24.1 s |
| Its floor | 18.5 s | 20.5 s |
| Gas a liquidation | 129,000, with health enforced by the venue | 151,000 |
| Calls a liquidation | 1.0 | 0.66 |

Every loan had exactly the one or three liquidations that it needed. The first runs are within a fifth of R7's, but with less gas each, so they are further from their floor: second runs took room in the same blocks.
Blocks were full, so a next run came 2 to 13 blocks after the last. With 40 loans and 500 ms blocks it came after one or two, guarded, and after one to four, plain.

## Morpho Blue

A view alone cannot keep it. A borrower can take exactly the same loan again, and nothing of theirs in Morpho shows that. The market's totals would, but they change with everyone's calls, so in a cascade each fired run would be replaced before it was signed.
So the resolver is also the contract that orders call, and its version counts its own liquidations. That lets it work out the exact amount in the block too. It serves only the markets that it was given, since anyone can create one with a false oracle.

`test/published/run -bench Morpho` passes on anvil and go-ethereum, plain and guarded: a covered loan, one with bad debt, the same loan taken again, a sound one, and one of an untrusted market. It needs npm.

## Not built

- **Logs that every endpoint leaves out** lose their subjects until a new log names them. [Bug 873](bug-873-logs-that-a-quorum-leaves-out.md) mended this for two of three, and [bug 854](bug-854-one-block-stops-a-watch.md) a block that is too large.
- **Watches do not share calls for logs,** nor do shards.
- **A refresh fetches the whole answer** from both endpoints, where a digest from one would do.
- **Nothing is subscribed to.** A log is asked for when its head is seen.

None of these can make a wrong trade. Each can only leave a subject without a run.
