# Bug 272: seeds that failed at the release of version 6

The release's own sweep left three. All three pass today, but any change redraws a seed, so that shows nothing. Each needs a story.

| Seed | Cause | State |
|---|---|---|
| `TestGuardedShardedSeeds` 1006 | A revised order showed a revision that did not run. | It now shows the number of the one that ran. |
| `TestTreasurySeeds` 640060466 | The leader's file lacked the chain. | This is [bug 211](bug-211-leader-without-the-chain.md), which is fixed. |
| `TestTreasurySeeds` 640060210 | A top-up stayed unsigned for 61 s. | Its likely cause is fixed. |

The likely cause of the last is a payment that was signed and never journaled. Signers count it against the cap, as they must. The leader counted only the nonces before its next, so it began a top-up that they refused, and withdrew it a minute later.

**Fix.** The leader plans with the room that a signer would find at the next nonce (`Book.Room`): what all known payments leave of the cap, and what was signed in vain at that nonce. While such a payment lies ahead, it begins one top-up at a time.
Counting every payment as spent would be simpler, but would lose that part of the cap for a day.

**Test.** `TestNoTopUpIsBegunThatTheSignersWillRefuse` plants such a payment, and was the expected failure. It now also demands that the nonce pays a key. The seed no longer draws the case.

**Cost.** Top-ups over those nonces go in turn, and not together.
