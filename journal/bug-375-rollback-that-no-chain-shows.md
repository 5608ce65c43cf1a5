# Bug 375: until a chain shows a rollback of every disk, a cancelled stop can fire

**A stated limit.** It was stated as the cost of [bug 66's fix](bug-66-dead-chain-and-shorter-chain.md), which weakened a promise.

**How it shows.** A stop is cancelled, and an order trades on another chain. Every disk goes back, the signers' too, and that other chain is down. After 5 s the shard trades on its old state, and the stop fires. Old cursors stay valid too.

**Cause.** Only a witness or a lost transaction can show a rollback.

**No fix is possible** that also keeps bug 66 fixed. Take a second history, in which the power fails at the snapshot and nothing is cancelled. Every disk, every memory and every live chain is the same in both, so Kestrel acts alike. In the second it must fire the stop, since one dead chain may stop no other. Waiting for that chain would not help where the lost history signed nothing.

Something outside those disks has to remember. Signers do, if their directories are not rolled back with the stores'.

**Test.** `TestOpenBug375AStopWhoseCancellationIsLostWaitsForADeadChain` is expected to fail.

## Two limits of the same kind

These stand in the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong). Each is an argument, and nothing was run.

- **A late retry of an order whose cancellation was lost.** The stores have neither, and get the order's bytes. They get the same from a client that never cancelled, whose order must run. Only the client knows which it is.
- **A signing key that neither the state, the configuration nor a signer knows.** Nothing holds its address, so every node has the same bytes as if it had never been added. With a backup, such a key takes no order until the backup has it.

## A stated limit from version 8

I checked the argument again. In its simplest form the lost history only cancels a stop. That sends nothing, so every disk and chain is as after a power cut at the snapshot, where the stop must fire. Only a memory that did not go back can differ.

| Such a memory | Verdict |
|---|---|
| A signer's directory | It is one, if it is kept apart. `TestOneWitnessKeepsCancelledStopsFromFiringAfterARollback` |
| The backup's target | It would narrow the limit, and the backup already notices that the stores are behind it. But a stop fires in the first seconds, so the stores would have to wait for it after every power cut. A bucket's outage would then stop trading, and the target trails by a second. Telling the stores without that wait would end the harm sooner, and is **not built**. |
| A transaction for each cancellation | The chain would remember, but the cancellation could not be answered before it was mined, or at all while the chain is down. |
| An operator's word after every total restart | A power cut would then stop every stop until someone came. |

[Bug 507's fix](bug-507-one-endpoint-halts-a-restart.md) widens the limit a little: a pending call that one endpoint alone shows no longer halts the shard.

The [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong) state it. `TestARollbackOfEveryDiskHaltsEveryChainOnceOneShowsALostCall` replaces the expected failure: the stop does not fire if the other chain is up, nor from 10 s after that chain has come back.
