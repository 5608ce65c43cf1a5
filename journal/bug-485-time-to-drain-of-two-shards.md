# Bug 485: two shards behind one quota showed nine times their time to drain

**Found by** an independent tester, a model, on real processes. **Fixed.**

**How it showed.** 2,000 orders waited behind two endpoints of 150 calls a second. With two shards, `status` gave up to 9.3 times the true time. With one it gave 1.0 to 1.2.

**Cause.** One shard signed 2 to 5 orders a second, and the other 10 to 19. Why is not traced. `status` took the slower shard's time, though that shard gets the whole quota once the other has finished. By reading, its own figure then lags too, since its pace has a memory of 20 s.
A shard whose time was unknown also counted as empty, which made the figure too short.

**Fix.** The longest of the shards' times is right if they share nothing. All orders at the sum of their paces is right if they share everything. The first is shown only while it is at most 1.5 times the second, and otherwise the time is unknown.
Behind a quota, the pace is at least what all shards have signed in the last 10 s, which covers the lag. The time is also unknown if over a third of the orders are in shards that give none.

I did not show the pooled time itself. It would be too short for a shard that is slow for a cause of its own, and nothing tells the two cases apart.

**Test.** Four cases of `TestATimeToDrainIsShownOnlyIfItHoldsWhetherOrNotShardsShareALimit` failed before.

**Rerun.** The tester's script, once each, on a busy host:

| Quota | The time shown, against the truth, with over 15 s left | Readings that were unknown |
|---|---|---|
| Learnt | 0.6 to 1.3 | 28 of 61 |
| Stated | 1.4 to 1.5 | 41 of 46 |

In the last 10 s of the first run, it was up to twice the truth. The build before the fix, beside them, showed 0.8 to 2.0 with a learnt quota.

**Cost.** Uneven shards show `unknown` for much of a backlog, even if they share nothing. The shards' history counts all chains, so a chain with a quota also shows it beside a much busier one. A cluster of one shard is as before.
An order's `eta` and `kestrel_chain_queue_drain_seconds` are unchanged. They give one shard's time at its present pace.

**Why no judge saw it.** The tests of the time to drain have one shard.
