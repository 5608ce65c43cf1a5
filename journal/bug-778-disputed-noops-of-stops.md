# Bug 778: the judges dispute the time or the reason of some stops' no-ops

**Found by** [three soaks](soak.md#the-soaks-of-version-8s-frozen-code) at a4b84120, which it fails. **Open.** Sixteen tries of plain stops broke `untrue_reason`. Nothing was lost or doubled.

Each got its no-op 25 to 30 s after its signature, where a judge allows none for that cause before 38 s, or wants another reason. As I read the manual, Kestrel did what it says in each. Nobody else has checked that.

| Tries | Seed, and who objects | The trace | What the judge wants |
|---|---|---|---|
| 8 | 3727483896, the audit | A reorg removed the block that fired them. The base fee leapt from 0.02 gwei to 12, and rose to 19.5. The pool held them at a cap of 1 gwei, and their checks forbade a bump. They got no-ops after 25 s, as `delayed`. | No no-op before 38 s for a call that a pool holds, and that is only outbid |
| 3 | The same | An unfired stop's trigger held for one block, which came 16 ms before its no-op was signed. The no-op rested on the block before. I traced one. | A check that fails in every block of the last 5 s |
| 4 | 2685829775, the soak's judge | Blocked stops stood in one lane behind a stuck nonce, where no call is checked. They had reverted for 17 s when that cleared, and got their no-ops 4.8 s later, as `delayed`. | `simulation_reverted`, once the call has reverted for 7 s |
| 1 | 351104412, the soak's judge | A reorg unfired a stop, so it was kept back for 20 s. It fired again just as miners began to shun its sender. It was sent four times in 5.2 s, and its try ended as `unincludable`. | 23 s of shunning, where the manual asks for one turn |

The audit names five of the eight. The chain's log shows the same for every nonce of that lane from 1249 to 1257.
[The manual](../docs/mechanisms.md#the-clock) gives such a stop its no-op at 25 s, and `obstacle` does so on purpose. The audit has a planted violation of just that, from [bug 437](bug-437-a-pooled-stop-behind-a-gap.md).

**What it costs.** Only the last row's try counts against `rearm`. A stop with `once` would fail in any of them.

| Option | Verdict |
|---|---|
| Widen the judges for the last three rows | Built, in 1c9163d6 and 3b6bfbdf, with planted violations on either side of each new limit. The records of 2685829775 and 351104412 then pass, and the third keeps its eight. **Taken back:** these rules are less strict, and came after failing runs. |
| Have the audit allow the first row, if the cap is under the base fee | Not built, for the same reason |
| Let such calls wait for their deadline | Not built. The lane would stand longer for calls that no block can take, and the clock would change after the last soaks. |

**Test.** `TestOpenBug778AnUnfiredStopThatAPoolHoldsKeepsItsTryUntilItsDeadline` plays the first row, and asks for what the audit does. The other rows have no test, and the records were not kept.
