# Bug 138: `adopt` by key can give equal orders each other's transactions

**Closed in version 6,** where [a recovery looks up](looking-up.md) and ends paused. The rest of this page is about version 5.

**Found by** two independent testers, both models. The last release pairs them wrongly too, but shows no `out_of_turn`.

**How it showed.** After a restore, keys that had made the same call were adopted without hashes. Each ran once and ended rightly, but showed another's `tx_hash`.

- In a line that alternated two calls, each `after` the one before, all eight had another's hash, and one showed an untrue `out_of_turn`.
- A slice had a postponement with no verdict. Adopted alone, it took the next slice's transaction, and left that slice only its own.

**Cause.** Nothing on chain names a key. The pairing goes by due times, then by prerequisites with the same call, then by the alphabet. It sees only the keys that one command names.

**What was mended.** A postponed slice among keys that are named together ([bug 133](bug-133-revision-hides-a-time.md)), and a line with one call ([bug 80](bug-80-beyond-the-fault-model.md#adoptions-that-ran-out-of-turn)). Testers broke each with another shape.

## What is left

| Part | State | Why |
|---|---|---|
| The wrong hash | Tried twice, and failed | Each rule for guessing left other shapes. Demanding a hash for every such key would end it, but an operator whose clients never saw the trades has none to give. |
| The untrue `out_of_turn` | Not tried | An adoption would have to record that its hash was guessed. |

The manual now says that it is a guess, which is no fix. `TestOpenBug138EqualOrdersAfterDifferentPrerequisitesGetTheirOwnTransactions` shows the wrong hashes.
