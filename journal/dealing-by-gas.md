# Two wastes of providers' gas on Nitro

**The problem.** `R2` on Nitro took 14 to 15 s, where [its checks need 12.2](four-runs.md). Its blocks do not bind. A log of every request at the simulated providers showed two causes. The runs had five cores of a shared, busy machine, unless they are called quiet.

## A small carrier was not heavy

A check was *heavy* if a carrier had 6,400 bytes, which is about 16 members. A heavy check is dealt to two endpoints in turn, and is not repeated. That rule is older than the runs alone.
Nitro's smallest carrier in a backlog has 13 members, whose trials take 10M gas. It was asked again after 125 ms at a provider that was only busy, and of the third too. Base's smallest has 16, so it never showed there.

A check is now also heavy if its runs are guessed at 5M gas, which is 10 ms of a provider, or seven members with trials. Smaller ones are hedged as before.

At first that held for urgent orders too. An independent tester, a model, fired 12 a second beside one slow provider, and they were signed after 1.0 s, for 0.6. So a few urgent orders, which the leader does not deal, are heavy only by their bytes. Other batches of 7 to 15 can now lose a check to a slow provider, as larger ones could before.

| Seed 7201 | Before | After |
|---|---|---|
| Gas for an order, on each of two endpoints | 866,000 | 787,000 |
| p99 | 14.4 s | 12.7 s |
| Calls an order | 0.34 | 0.29 |

Seed 7202 went only from 14.9 to 14.0 s, which led to the second cause.

## Distant providers were taken for near ones

Two endpoints within 50 ms are taken for the exchange's own, and keep all checks. Distance is the time of a poll, and an endpoint that pushes its heads is polled once a minute.
The benchmark makes its providers distant after the cluster has started, as a change of route would. So most executors believed all three to be 0 to 15 ms away for the whole cascade, and the third stood a third idle. On Base something else had them polled within a second or two.

A heavy check now has each near endpoint polled, if its last poll is 5 s and five blocks old. That costs an executor at most one call in 5 s for each such endpoint, and only while it makes heavy checks.

| Seed 640102 | Before | After |
|---|---|---|
| The providers' load, nearest first | 98, 95 and 64%; 97, 87 and 60% | 95, 96 and 96% |
| p99 | 14.6 and 15.8 s | 13.2 s |

**Wrong guess.** I first took the idle provider to lack Nitro's quick blocks. It had most of them.
**Not chosen.** Going by the time of checks needs no poll, but a heavy check is slow on an own node too.

**Tests.** `TestACheckOfFewBytesAndMuchGasIsNotRepeatedAtBusyProvidersUnlessItIsUrgent` and `TestLargeCarriersAreSoonSpreadOverEndpointsThatWereNearAtTheirLastPoll`.

## On a quiet machine

These are the p99 of `R2` in seconds, with seeds 640102 to 640104, in two sittings. The later build has both changes, and [a new law for the window](a-mark-for-each-batch.md) and quicker firing too, so it does not show what each gains.

| | 81514072 | 08a8f0ff | Limit | Target |
|---|---|---|---|---|
| Nitro | 14.6, 14.9, 14.2 | 13.1, 12.6, 12.8 | 12.2 | 12, missed |
| Base | 13.5, 13.5, 12.9 | 13.5, 12.5, 12.5 | 12.2 | 11.6, missed |

With only the first change, Nitro took 14.4, 15.3, 13.7 and 15.3 s there, but that build also had [larger carriers](ends-of-blocks.md).
