# A fence after a total restart

## The problem

When the stores and the executors all restart, that may be a power cut or a rollback of every disk. After a rollback, calls that the journal has lost may still wait to be mined. A key that is signed again then trades twice ([bug 215](bug-215-rollback-beside-a-down-endpoint.md)).

The first fix read every endpoint's pool, and waited 25 blocks for relays. It missed a sequencer's pool and calls behind a missing nonce. And one dead endpoint of three stopped the shard ([bug 321](bug-321-dead-endpoint-after-a-restart.md)).

## The rule

A lane signs at most one *window* of nonces past the last that is mined. If the chain shows no lost transaction, they all lie within a window of the journal's end. So each lane fills those nonces with no-ops, and the chain's orders wait until two endpoints agree that all are mined.
A lost call has then won its nonce, which halts the shard, or can never run.

The ledger only records where each fence ends, from version 7. Holders sign it as they do a recovery's. Another restart begins it anew, [as it does a recovery's](bug-352-rollback-into-a-recovery.md), since a history that was lost meanwhile may have gone past it.

| Option | Verdict |
|---|---|
| Wait for every pool | Incomplete, and a dead endpoint stops the stops. It remains below version 7, [with the wait for relays](bug-351-version-6-behind-relays.md). |
| One no-op on each lane | It draws the next lost call out of a sequencer, but not out of a dead endpoint. Not built. |
| Let orders fill the fence | A repeat on one lane can run before its lost call on another. Not built. |
| Wait until the fence is final, as a recovery does | That is a quarter of an hour without stops, after any power cut. Not built. |
| The whole window on every chain that hides its pool | Built first. See below. |
| Fence only if a pool cannot be read | Misses a call behind a missing nonce, which `TestALostCallBehindAMissingNonceDoesNotRunBesideItsRepeat` doubles. |
| Always fence a window of up to 256 | **Chosen.** That covers the preset of every public chain. |

## Wide windows

The simulator's window is 5,000, and anvil's 2,048. My first build sent that many on a chain with a sequencer. A hundred guarded seeds then sent 109,184 no-ops, where they now send under 9,000.
In seed 73 a fee spike met the fence, and the key ran dry after some 4,850 no-ops, with 155 nonces open. I guessed that the fence had left nothing for bumps, and kept a fifth of the balance back. That changed nothing.

So a wider window gets 256 no-ops where the pool is hidden, and none where every pool is read. It is fenced whole only if an endpoint has been silent for 10 s.

## Lanes that cannot be fenced

| Lane | The chain | Why that is safe enough |
|---|---|---|
| Not configured, or paused before it started | Does not wait, and the lane gets no no-op | It signs no call. Any paused or halted lane was exempt at first, which was [bug 470](bug-470-paused-through-a-rollback.md). |
| [Half of its funds spent](bug-353-fence-drains-keys.md), for 2 s | Does not wait | A call costs more than a no-op. A top-up is an order, so it would wait for ever. |
| Stuck for 90 s after another lane is through, or [less where every pool is read](fence-within-means.md) | Goes on. The wait is [bug 350](bug-350-one-lane-holds-up-a-restart.md). | Its key is dead or its address refused, and a pool that is mined from has had that long to show a call. |

## What it costs

After each restart for which no witness vouches, each lane pays for one window of no-ops: 16 on Ethereum, 128 on Base. With a pool of executors, that is any restart of every store.
Orders wait 2 s, in which a store that has outlived the restart can say so, and then for the fence's blocks. A stuck call ahead of the fence makes the whole chain wait for its turn of 5 s.

These are the times from starting every node to the first order that was sent, on processes with four keys. Each is one run on a busy machine.

| Case | Before | Now |
|---|---|---|
| One endpoint of three is down: its chain, with 20,000 no-ops | Never | 15 s |
| The same: the other chains | Never | 5.3 s |
| One chain is down: the others | Never | 5.4 s |

On the model of Base, the scenario `full-restart` recovered in 4.4 s from each of its two restarts, with 128 no-ops on each lane, and its audit passed.

A fence that replaces every lost call also removes the only sign of the rollback. Nothing runs twice, but no recovery begins, just as when the lost history signed nothing.

## What is left

All of these need a rollback of every disk, and no lost call that shows.

- A reorg can remove the fence, and mine a lost call in its place.
- A window of over 256 is not always fenced whole. [From version 8](bug-215-rollback-beside-a-down-endpoint.md#from-version-8), that holds only for anvil and the simulator.
- A lane that was passed over may hold a lost call after all.

## Judges

The simulation and the audit forbade a no-op that nothing called for. The simulation now allows one while its chain has a restart to clear. The audit allows one after the harness has restarted everything, until that lane signs a call.
`TestARestartsFenceOutlastsItsLeaderAndIsSentOnce` and `TestARestartForWhichTheWitnessesVouchCostsNoNoop` bound their number.

A tester, a model, saw that the audit's allowance never ended on an idle lane. It now also needs a fault within the last 60 s. Neither judge counts the no-ops.
`TestTheCheckerAllowsAFencesNoopOnlyDuringARestart`, `TestARestartExplainsNoopsOnlyUntilTheLanesNextCall` and `TestARestartExplainsNoNoopAMinuteLater` plant no-ops outside each allowance.

## The rules in detail, at version 8

So each lane first sends a *fence*: `max_in_flight_per_signer` no-ops, which is 16 on Ethereum and 128 on Base. A lost call is then either mined, which halts the shard, or can never run. One that two endpoints show as pending halts it at once. A chain's new orders wait until its fences are mined, which takes a few blocks. They wait at most 5 s for other chains.

Calls that are already signed go first, and a lane signs its no-ops only as fast as the endpoints' quota lets it send them. So a small quota slows the fence, but leaves no nonce open for long. A call that is stuck ahead of the fence gets its no-op after 5 s and two blocks. Its order goes again, or fails as `delayed` if it has `once`.

A poor lane opens no more no-ops once they have cost half of its spare balance, fee bumps included. It raises no tip past an eighth of that balance. If miners want more, `status` says that the lane needs funds.
