# Bug 452: a swept trigger misses a short move

**Open. Found by** a model that read the manual, which admitted it.

**How it shows.** Of 40,000 distinct triggers, one that is far from its threshold is true for five blocks of 200 ms, and then false again. In the follower's test, 18 of 20 such stops did not fire. It was not run on real processes.

**Cause.** Only shared and near triggers are read at every block. [The sweep](trigger-sweep.md) reads the others every few seconds, at the newest block.

| Option | Verdict |
|---|---|
| Read the whole book at every block | By arithmetic, 800 calls a second for this book on Base. |
| Read past blocks too | A stop is checked on the newest block before it is signed, so it would rest again. |
| Refuse triggers beyond what each block can read | That ends books of over a thousand distinct triggers. |
| Sweep as often as the spare quota allows | Tried below, and not kept. |

**Test.** `TestOpenBug452ASweptTriggerFiresOnAMoveOfFiveBlocks` is expected to fail. The sweep's other tests ask only for moves that last.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only where a quota binds.** The test's book takes 80 calls to read, so a sweep each second catches its moves. The sweep leaves spare quota unused.

## Built, and not kept

The sweep's period was shortened for the test's book, with no bound from a quota, to see the most that spare quota could give. The last two columns assume [the providers of `R3`](trigger-sweep.md): three that run 1.5G gas a second between them, one read after another, and views of 34,000 gas.

| Period | Moves missed, of 20 | Reads a second | Providers' time used | Near triggers wait, ms |
|---|---|---|---|---|
| 6 s, as it is | 18 | 17 | 21% | 9 |
| 3 s | 16 | 32 | 36% | 9 |
| 1 s, with four times as many reads out (c2b70418) | 0 | 87 | 96% | 227 |
| 0.8 s, likewise | 4 | 107 | 121% | 3,600 |

A second passes the bug's test, and 87 calls fit in most quotas. But a quota counts calls, and what runs out here is gas, of which a stated quota says nothing. The stops that are likeliest to fire would be later at every block, and a slightly slower provider would be [swamped](bug-170-sweep-swamps-an-endpoint.md).
A period that leaves room gains two moves in 20. So it was not tied to a known quota, and was not run in the simulation or on real processes.
