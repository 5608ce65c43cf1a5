# Bug 89: `adopt --in-turn` chose among equal orders by the alphabet

**Found by** an independent tester, a model.

**How it showed.** A stop fired in the lost history, and its trader placed the same stop again under a key that sorts earlier. The new key was adopted for the old one's trade, and the old one rested and traded again.

**Cause.** Keys that differed in nothing counted as differing "only in their times", and ties fell to the order of keys.

**Fix.** A match is `in turn` only if the times rule out every key that gets no transaction. A key that was due is not ruled out if the keys have a trigger, if one that
got a turn has no `not_before`, or if its own `not_before` is no later than theirs. The match is then `ambiguous`. That is a read, so it works at once.

**Test.** `TestEqualKeysAreInTurnOnlyIfTheirTimesDecide`. Its four ambiguous cases failed before the fix.

**Cost.** Operators name more keys from their own records. Among slices that were due together with different `not_before`, the oldest is still taken, as the flag says.

On processes the tester's two cases and a control passed. The match is now ambiguous, so the case was changed to have the operator name the key that ran.

## Found in the first fix

Another independent tester, a model, found two more guesses.

- When every key had a transaction, the alphabet still decided which one had reverted. Keys whose transactions ended differently are now in turn only if each was mined before the next fell due.
- A slice that had expired was ruled out, though a call that was signed in time can be mined later. An expiry now rules out nothing, so a TWAP with an earlier slice that never ran is `ambiguous`.
  Two cases of the older test asserted that guess, and were changed.

`TestEqualKeysThatEndedDifferentlyAreInTurnOnlyIfEachRanBeforeTheNextWasDue` and those two cases failed before this.
On processes both cases and their controls passed. The first is now ambiguous, so it was changed to have the operator give the hashes.

## Found in the second fix

A third tester, a model, found that equal orders with no times were still `in turn` if every one of them ran and all ended alike. The alphabet then gave out the transactions, so `buy-9` showed the hash and block of `buy-10`.

Keys that ran are now in turn only if their `not_before` puts them in an order, or each was mined before the next fell due. Otherwise the match is `ambiguous`.
`TestEqualOrdersWithoutTimesAreNotGivenTransactionsByTheAlphabet` failed before this. One case of the first test asserted the guess, and was changed.
