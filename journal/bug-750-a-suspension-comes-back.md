# Bug 750: a suspension came back after its lift

**Found by** a soak, with seed 2290417731. **Fixed.**

**How it showed.** The request to suspend went to an executor that was paused, and the client repeated it at another. The suspension was lifted 12 s later. The first executor woke 8 s after that, and set it again.
Sixteen orders then waited until the soak ended, under the warning `suspended`. Nothing was signed wrongly.

**Cause.** [The design](suspensions.md) let a delayed request through, since it "only suspends again", and so spared `add` a read that fails while a shard is down. That is safe for funds, and it holds stops that the operator believes released.

**Fix.** A shard's position is the entry of its last lift, even of one that found nothing. A request sets a suspension only at the position that it names, as a change of a watch does.
There is no read first. A client starts at 0, and a refusal carries the present position, with which it sends the request again. Nobody waits for the refusal of a late copy, so that ends there.
The executor gives the other shards 50 ms after the first refusal. One that is silent keeps its old part of the position, and refuses in its turn when it is back.

| Option | Verdict |
|---|---|
| Read a position first, from the shards that answer | It needs a route, a partial position and a second loop in three clients, and waits for a silent shard even where nothing was ever lifted. |
| An ID on the request, which the ledger remembers | A command that timed out and was run again has a new ID, so the first one's copy would still act. It also needs a bound on a pause. |
| A position for each name | It saves a round trip for a new name, for a list that must forget. |
| Refuse a request without a position | A runbook's `curl` would pass its drill, and fail in the emergency after it. By [the rule of positions](bug-12-late-prefix-cancel.md#the-rule-of-version-6), what only stops things always works. |
| **The refusal gives the position** | Chosen |

These were argued on paper.

**What is left.** A bare request, without a position, is the same bytes late as fresh, and acts like [a bare pause](bug-44-late-resume.md#what-is-left). No client, command or page sends one.

**Cost.** One more round trip once anything has been lifted, and 50 ms more while a shard is down. The check for a slip now ends at the first shard that bears the suspension out, where it waited a second for a silent one.

**Tests.** The simulation requires that no copy of a granted request sets a suspension again, and its storms deliver a copy of every try up to 8 s late. That failed before the fix, and still catches a request without a position.
`TestADelayedRequestDoesNotUndoALift` was the expected failure, and its request now names a position. `TestAClientLearnsEachShardsPositionAndASilentShardHoldsUpNoOther` has the executor and the Go client.

## The other commands of version 8

These were found by reading.

| Bug | A delayed | Did | Now |
|---|---|---|---|
| | Lift | Nothing, since it names the entry that set its suspension | |
| 764 | Change of a watch, without a position | Acted, so a removal could cancel a later watch's runs. Only the Go client sent a position. | It is refused, since it does not only stop things. |
| 765 | Change or removal, after the operator had asked for the present definition again | Acted, since a request that changed nothing left the position where it was | That moves it too. |
| 766 | Acceptance of a key's earlier nonce | Replaced that of its present one, if the lane had yet to start. The lane then waited, under a warning. | It is ignored. The nonce is its position. |

## What a tester found then

An independent tester, a model, paused executors under these commands on two shards, and found two more.

| Bug | What happened | Now |
|---|---|---|
| 815 | `watch change` read the definition before its prompt, and the position after it. So it undid what another operator had changed meanwhile. | It reads the position first, and is refused if any watch has changed since. |
| 816 | After an `add` that timed out, `suspend lift` found no suspension and sent nothing. The woken executor then set it. | It sends the lift anyway, which moves the position, and then says that there was none. |
