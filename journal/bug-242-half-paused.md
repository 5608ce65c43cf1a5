# Bug 242: `status` said "paused" while the chain traded

**Found by** an independent tester, a model.

**How it showed.** One of two shards was down when a chain was paused, so the command's outcome was unknown. Once that shard was back, `status` and the page said "paused", and 12 of 20 new orders confirmed.

**Cause.** A chain showed the strictest mode and ceilings of any shard. That is the safe side for a fault, and the unsafe side for a limit. A silent shard was left out, though it may only be cut off from this executor.

**Fix.** A chain shows only the limits that every shard is known to keep, and `shard_modes` where they differ.

| Case | Health |
|---|---|
| The shards' settings differ | `shards_differ`, an urgent trouble that lists them |
| A shard is silent, and the others have no fault | `unknown` |
| Only some shards have all their lanes paused or draining | `partly_paused`, `partly_draining` |
| Only some have a fault or a halt | That cause, with how many report it |

Finishing the change by itself was rejected. Shards share no log, so nothing tells which of two settings the operator meant last.

**Test.** `TestOneShardsSettingsAreNotShownAsTheChains`. It needs the new field, so it was not run on the old code. The tester's steps were, on real processes: the released build says `paused`, and this one `paused/unknown` and then `paused/active`.

**Why no judge saw it.** Scenarios repeat a change until it succeeds, and the test of merging gave both shards one mode.

**Cost.** While a shard is silent, a chain's `mode` reads `active` even if all shards are paused, and it shows no lowered ceiling.
