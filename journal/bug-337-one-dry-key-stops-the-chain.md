# Bug 337: behind a quota, one dry key stopped its chain's normal orders

**Found** by an independent tester, a model, on real processes. It came with version 7's [gate](finish-first.md), and was never released.

**How it showed.** One of four keys ran dry with 24 calls signed, behind a quota with room for the load. None of 140 sound orders was then signed, in any shard, beside three healthy lanes. One shunned call on a sequencer held them for 22 s.

**Cause.** Nodes refused the dry key's calls, so its lane wanted to recheck them without end. Whenever its credit ran out it said that signed calls waited for quota, and the leader handed out only urgent orders. Nothing asked whether more quota would have got those calls mined.

**Fix.** `Lane.withhold` asks that now. A lane that awaits funds never shuts the gate. Nor does a call behind a first one that nodes, miners, its price or its check keep from the chain. That first call itself, and any no-op, still do.

**Test.** `TestALaneThatNoQuotaWouldMoveHoldsNoOtherBack`, with a dry key and with a refused call. I set its quota by trial: at 200 calls a second the dry key's case passed without the fix. At 80, which whole blocks' receipts alone would use up there, orders still waited over 2 s beside the refused call.

**Rerun.** In the tester's case, with one shard or two, with 200 calls, and with the shunned call, no order waited over 0.4 s. Its case of a dead price source could not be run, since such a source without an update call is now refused. The two cases of a reorg behind a full quota, for which the gate was made, still pass.

**Why no judge saw it.** The gate's tests asked only that it shuts. No story kept a key dry behind a quota.

**Cost.** None in waits. Such a lane still spends its part of the quota on rechecks that lead nowhere.
