# Bug 778: the judges dispute the time or the reason of some stops' no-ops

**Found by** [three soaks](soak.md#the-soaks-of-version-8s-frozen-code) at a4b84120, which it failed. Sixteen tries of plain stops broke `untrue_reason`. Nothing was lost or doubled.

Each got its no-op 25 to 30 s after its signature, where a judge allows none for that cause before 38 s, or wants another reason. An independent reviewer, a model, found the judges wrong in fifteen, and the product wrong in the last.

| Tries | Seed, and who objects | The trace | What the judge wants |
|---|---|---|---|
| 8 | 3727483896, the audit | A reorg removed the block that fired them. The base fee leapt from 0.02 gwei to 12, and rose to 19.5. The pool held them at a cap of 1 gwei, and their checks forbade a bump. They got no-ops after 25 s, as `delayed`. | No no-op before 38 s for a call that a pool holds, and that is only outbid |
| 3 | The same | An unfired stop's trigger held for one block, which came 16 ms before its no-op was signed. The no-op rested on the block before. I traced one. | A check that fails in every block of the last 5 s |
| 4 | 2685829775, the soak's judge | Blocked stops stood in one lane behind a stuck nonce, where no call is checked. They had reverted for 17 s when that cleared, and got their no-ops 4.8 s later, as `delayed`. | `simulation_reverted`, once the call has reverted for 7 s |
| 1 | 351104412, the soak's judge | A reorg unfired a stop, so it was kept back for 20 s. It fired again just as miners began to shun its sender. It was sent four times in 5.2 s, and its try ended as `unincludable`. | 23 s of shunning, where the manual asks for one turn |

The audit names five of the eight. The chain's log shows the same for every nonce of that lane from 1249 to 1257.
[The manual](../docs/mechanisms.md#the-clock) gives such a stop its no-op at 25 s, and `obstacle` does so on purpose. The audit has a planted violation of just that, from [bug 437](bug-437-a-pooled-stop-behind-a-gap.md).

## The product's fault

**Cause.** [Bug 455's rule](bug-455-a-stop-that-fires-again.md) spares a stop that was kept back for a turn. But that count lives in one holder's memory, and runs only while the call is first. The reviewer brought the last row about by killing the holder after 22 s. The soak's record is gone, so its cause may have been either.

**Fix.** A call whose firing block a reorg has removed is never charged for being left out. The stores name those nonces to every holder, so nothing has to be remembered.

**Cost.** A stop that miners really shun gets that one try free. Its next try is checked on a block that stands, and is charged.

**Test.** `TestAStopThatWasKeptBackIsNotChargedByANewHolder` fails without the fix.

## The judges' faults

| Tries | What the judge asked that the manual does not | The rule now | Planted on each side |
|---|---|---|---|
| 8 | A bump of a call whose check fails, which invariant 7 forbids. The demand that no pool hold it had guarded the early no-op, which [is deleted](bug-479-early-noop-after-a-passing-failure.md#the-early-no-op-is-deleted). | A pooled stop counts as kept back from the first block that outbid its newest price, if none of the last 5 s would have taken it. Its check must have failed since. | Outbid or paying enough; a block with room just over and just under 5 s before; a trigger that held for long enough to bump |
| 3 | That a check see a block which came after it | Blocks of the last 500 ms are left out | A trigger that held a second before the no-op, and as it was signed |
| 4 | `simulation_reverted` for a call that no check was due for | The 7 s also run from when the call came to stand first | First for 10 s, and for 6 |

A second reader, a model, found the third rule as strict as the manual, and planted a violation that each of the other two let through. One block with room had restarted the first rule's count, and the second had gone by `max_check_age`, which one scenario sets to 30 s. Both were tightened, and those cases are in the tests.

`TestAnUnfiredStopThatIsOutbidGetsItsNoopAfter25s` takes the place of the test that was expected to fail.

| Rejected | Why |
|---|---|
| Let the soak's judge excuse the last row, as 1c9163d6 did | The judge was right there. |
| Let outbid stops wait for their deadline | The lane would stand longer for calls that no block can take. |

The rules for the second and third rows were first built in 1c9163d6 and 3b6bfbdf, and taken back since they came after failing runs and had no second reader.

All three seeds [pass with version 9](soak.md#the-soaks-of-version-9).
