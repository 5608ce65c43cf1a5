# A sweep of the simulation on version 6

Version 6 changed most rules at once, and each change had been swept only by itself. These are new seeds of `TestSeeds` on the whole.

| Commit | Flags | Seeds | Failed |
|---|---|---|---|
| b241d33c | None | 12,000 | None |
| | `-endpoints` | 4,000 | 60015543 |
| | `-full 1 -slow 0.4` | 4,000 | 60001705, 60001873, 60003740, 60013854 |
| e0ebe4bd | None | 2,500, from 61000000 | None |
| | `-endpoints` | 800, from 61100000 | None |
| | `-full 1 -slow 0.4` | 1,000, from 61200000 | 61200701, 61200827 |

The first three rows share the seeds from 60000000. Of each 2,000 they take 1,200, 400 and 400.

None of the seven broke a rule of safety. A run stops at its first broken rule, so the rest of those runs was not judged. The six with full chains all have 12 s blocks, and belong to [bug 87](bug-87-model-chain-runs.md).

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 60001873 | A gap of 60 s | A no-op that is mined 25 s after its signing starts the clock again, since that looks like the end of an outage. This one had only waited behind another no-op. | Fixed. `TestANoopThatWaitedBehindAnotherDoesNotStartTheClockAgain` failed first. |
| 61200701 | A gap of 60 s | After a reorg, two stuck calls got their no-ops in turn. The second's began at 11 of the 20 that miners wanted, and lost a block. | Open. Why that call had no raise was not traced. |
| 60001705 | A no-op a block early | The chain halted for one slot. A late block counts for up to 13 s, so two made 25 s. The judge does not count a halt. The call had waited for 34 s. | [Fixed later](bug-87-model-chain-runs.md). |
| 60003740 | The same | The lane counted a block as one that mined a no-op, because the slot had one. The block had mined the call. | Open. `Line.move` would have to look at the mined attempt. |
| 60013854 | The same | A delegation used the first nonce. The ledger believes that only after several readings, so the lane counted a block that had moved it. | Open. |
| 61200827 | The same | A call behind a stuck one could not be sent again, and got its no-op 25 s after its signing, with only two blocks made since. | Open. The holder was new, and I take it that it counted an older block too. |
| 60015543 | Too many trials of a lower tip | [Bug 168](bug-168-raise-without-a-chance.md) | Fixed. |

An early no-op costs its order a try. In each of the four, the call had waited for at least 25 s of true time.

## Tests that failed now and then

The first run of all checks, on an overloaded machine, found three races. None was in the product.

| Test | Cause | Change |
|---|---|---|
| `tip spike`, on real nodes | Suggestions are read every 2 s, so the order was signed before Kestrel had heard of the spike. The test passed without showing anything, or failed on the node's ordinary 1 gwei. | It waits until Kestrel has read the spike. Its limit is the same. |
| `TestANewKeyTakesNoOrderUntilTheBackupHasIt` | The store had read the new key, and the executor had not, so it refused the order. | It waits for the executor. |
| A benchmark's cascade, under the race detector | The run was refused for having had no 202, though all 40 stops were saved. They go in one batch, and I take it that the client's second try was answered first, with 200. | On a cluster that began empty, a repeat counts as saved. |

`gap-promise` later failed one run in six. It notes where each lane's line ends while that lane's first nonce blocks, but its wait stopped at the first lane that was not done.
So the line of chain 9002 was first looked at once 9001's had cleared. In the failed run, nonces 30 to 32 had their no-ops within 40 s, and 33 was signed after that and taken for part of the line. The wait now shows every lane to its condition. The 60 s are unchanged.

A throwaway scenario for that, with four shunned calls and a leader or a holder killed every 10 s, left the first nonce open for 60 s on a sequencer without empty blocks. The kills played no part. The model's sequencer kept the shunned call for ever, and answered each of five no-ops with "nonce too low", the first at 25 s. No sender can fill such a nonce.
With a sequencer that refuses the calls, and with pools that refuse or shun them, all 352 runs cleared the line within 50 s: `TestALineIsClearedWhileTheLeaderAndTheHolderAreKilledInTurn`.

`TestOnlyAHaltThatWasSeenIsCleared` was reported to have got 200 for 504 once. It passed 400 runs under load, and no run failed when six copies shared one core. I found no cause.
