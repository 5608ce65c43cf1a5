# Bug 41: a signed stop was gone for good after a passing trouble

**Found** earlier, as [independent-check.md](independent-check.md) and [limits-in-a-cascade.md](limits-in-a-cascade.md) tell. An independent tester, a model, showed the first part on real processes. **Fixed** in version 6, by [tries](tries.md). The rest of this page is from before that.

**How it showed.** Fifty stops were signed, nodes dropped them, and a precondition was false for 1.5 s. All 50 ended as `precondition_failed`.

**Cause.** A failed check counted after two blocks, which may be half a second. An unsigned stop then goes back to rest, but a signed one cannot.

**Fix.** A signed stop's check must fail for 5 s too. It is neither sent nor bumped meanwhile. I did not take the 25 s that other obstacles get: in a cascade many stops lapse for good, and each would stop its lane for that long.

**Test.** `TestASignedStopWhosePreconditionTurnsFalse` failed first. On real processes none of 50 was lost, in the case or its control.

**Cost.** A stop that has lapsed for good holds its lane for 5 s, and a copy that a pool still has can be mined for that much longer.

## An attempt: the same key again

A nonce must be used within 60 s, and a trouble may last longer. So no length of wait saves a signed stop, and a longer one leaves a pooled copy minable on a false precondition for longer. Only a second nonce can.
`rearm` gives that to a new key. It cannot be the default, since a client that places the failed stop again, as the manual says, would trade twice.

So I built the other design, as a few lines in the ledger's `end`, which were not kept. Once a stop's no-op or revert is final, the same key goes back to rest. On real processes, with a precondition that was false for 13 s:

| | Today | The same key again |
|---|---|---|
| Nothing else happens | The stop is lost. | It trades once. |
| The no-op's final block is then reorganised away, and a miner has kept the first call | It trades once. | **It trades twice.** |

Today a key has at most one effect even if a final block is undone, or endpoints are wrong about finality, because it has one nonce. That promise is the product, so I did not give it up for this.

## What is left

| Part | | Test, expected to fail |
|---|---|---|
| A precondition or simulation that fails for over 5 s | **Tried and failed,** as above | `TestOpenBug41ASignedStopOutlastsAFalsePrecondition` |
| A fee past its `max_fee` for 25 s | **No fix is possible** within one nonce, and a second has the same flaw. | `TestOpenBug41ASignedStopOutlastsAFeePastItsLimit` |
| A revert on chain, as on a price that has aged | The same. Even `rearm` gives no successor, since the manual calls a new key safe after `reverted`, and a client that follows it would trade twice. A new option for that was **not tried**. | `TestOpenBug41AStopThatRevertsOnChainIsTriedAgain` |
