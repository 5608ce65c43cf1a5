# Bug 41: a signed stop was gone for good after a passing trouble

**Found** earlier, as [independent-check.md](independent-check.md) and [limits-in-a-cascade.md](limits-in-a-cascade.md) tell. An independent tester, a model, showed the first part on real processes. **Partly fixed.**

**How it showed.** Fifty stops were signed, nodes dropped them, and a precondition was false for 1.5 s. All 50 ended as `precondition_failed`.

**Cause.** A failed check counted after two blocks, which may be half a second. An unsigned stop then goes back to rest, but a signed one cannot.

**Fix.** A signed stop's check must fail for 5 s too. It is neither sent nor bumped meanwhile. I did not take the 25 s that other obstacles get: in a cascade many stops lapse for good, and each would stop its lane for that long.

**Test.** `TestASignedStopWhosePreconditionTurnsFalse` failed first. On real processes none of 50 was lost, in the case or its control.

**Cost.** A stop that has lapsed for good holds its lane for 5 s, and a copy that a pool still has can be mined for that much longer.

## Still open

A key never gets a second nonce, and a nonce must be used within 60 s. So some length of trouble ends any signed stop, and only a new key can try again. `rearm` does that.
It cannot be the default, since a client that places the failed stop again would then trade twice.

| Part | Test, expected to fail |
|---|---|
| A precondition or simulation that fails for over 5 s | `TestOpenBug41ASignedStopOutlastsAFalsePrecondition` |
| A fee past its `max_fee` for 25 s | `TestOpenBug41ASignedStopOutlastsAFeePastItsLimit` |
| A revert on chain, as on a price that has aged. Even `rearm` gives no successor, since the manual calls a new key safe after `reverted`. A client that follows it would trade twice beside a successor, so this needs a new option, which I did not try. | `TestOpenBug41AStopThatRevertsOnChainIsTriedAgain` |

No length of wait mends the first two. A trouble may outlast the 60 s, and until then the lane cannot tell it from one that is about to end. A longer grace also leaves a pooled copy minable on a false precondition for longer.
One design could mend them: once the no-op is final, return the same key to rest and show no failure, so that no client places it again. That gives a key a second nonce, which the ledger, the recovery, the API and every judge rule out. **It has not been tried.**
