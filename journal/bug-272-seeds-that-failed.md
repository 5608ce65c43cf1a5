# Bug 272: seeds that failed at the release of version 6

The release's own sweep left three. All three pass today, but any change redraws a seed, so that shows nothing. Each needs a story.

| Seed | Cause | State |
|---|---|---|
| `TestGuardedShardedSeeds` 1006 | A revised order showed a revision that did not run. | It now shows the number of the one that ran. |
| `TestTreasurySeeds` 640060466 | The leader's file lacked the chain. | This is [bug 211](bug-211-leader-without-the-chain.md), which is open. |
| `TestTreasurySeeds` 640060210 | A top-up stayed unsigned for 61 s. | **Open.** |

The likely cause of the last is a payment that was signed and never journaled. Signers count it against the cap, as they must. The leader counts only the nonces before its next, so it begins a top-up that they refuse, and withdraws it a minute later.
`TestOpenBug272NoTopUpIsBegunThatTheSignersWillRefuse` plants such a payment, and shows that wait. No fix has been tried.
