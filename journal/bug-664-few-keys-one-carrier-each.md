# Bug 664: with few keys, each lane sent one carrier at a time

**Fixed.** [A trace](where-the-time-goes.md) showed it on four shards of four keys, which took twice as long as one shard of sixteen. `R2` with four keys took 26 s, where its floor is 10.5.

**Cause.** A batch took an eighth of [the window on simulated gas](pacing-carriers.md), in whole carriers and at least one. The window grows only while nine tenths of it are used. Three working lanes never used that much, so it never reached the size at which a batch gets a second carrier.
A lane needs 290 ms for a batch behind providers and a KMS, so a shard signed 460 orders a second on any chain.

**Fix.** A batch takes at least its lane's share of the window, rounded up. With sixteen lanes that is one carrier, as before.
A turn also brings at most one carrier's worth of its market. In a batch of several, a backlog had otherwise taken twice the turns of [stops that had just fired](after-an-outage.md).

| p99, in two runs on machines of 8 cores | Before | After | Floor |
|---|---|---|---|
| `R2` with 4 keys | 26.0, 26.0 s | 13.8, 13.8 s | 10.7, 10.1 s |
| 50,000 stops on four shards, with five times the gas | 21.8, 21.6 s | 8.7, 8.1 s | 8.3, 7.9 s |

The first row's second figures also have two changes that were dropped later, and showed no gain by themselves.

**What is left.** With four keys the three lanes are busy for 93% of the time. A lane does not check its next batch while the last is being signed, and one batch cannot grow past what a provider runs within `max_check_age`. Doing both at once could give a lane 1.4 times its rate. It was not built, since a fifth key gives nearly as much.

**Test.** `TestAFewLanesFillTheGasWindow`.
