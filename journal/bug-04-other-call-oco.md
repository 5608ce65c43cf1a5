# Bug 4: `adopt --other-call` left the `oco` set open

**Found by** an independent tester, a model.

**How it showed.** A trailing stop ran in the lost history, in a revision that its client no longer had. The operator adopted it with `--other-call`, and the bracket's take-profit traded later too.

**Cause.** An adoption won the sets of the specs that make the transaction's call, and there were none.

**Fix,** from version 5. Such an adoption wins the set of every spec that the key is known with. So does a submission of the key that comes after the adoption,
even though it is answered 409 for its other call. That covers a key which was adopted before its client replayed.

**Test.** `TestAKeyThatRanWithAnotherCallWinsItsSet` has the set known from the kept order, from a replay and from a late replay. All three failed before the fix.

**Cost.** If the lost revision had left the set, its other members fail needlessly.

On processes, the tester's case and its control passed.

## Found in the first fix

Another independent tester, a model, had both legs trade by another way. The key was adopted with its kept revision, and a later revision with the same call, replayed afterwards, named a set.
That now wins its set too, unless the operator named the revision that ran. `TestARevisionThatIsReplayedAfterTheAdoptionWinsItsSetUnlessAnotherWasNamed` failed before this.

On processes, that last case and its control passed.
