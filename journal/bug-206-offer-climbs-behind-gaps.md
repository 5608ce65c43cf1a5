# Bug 206: the offer doubled after each stuck call

**Found by** reading the story of seed 620050313 of `TestPrivateSeeds`, which had failed for [bug 188](bug-188-reverts-that-no-check-shows.md). No judge of that sweep looks at tips.
Miners took any tip, yet first attempts went from 0.01 gwei to the ceiling of 50 in six minutes.

**Cause.** A sound call waited 25 s behind a stuck one. When that one's no-op was mined, the relay had dropped the sound call for its age. So it missed one block, and was sent again and raised at once.
The [offer](first-offer.md) took the mined raise as proof that miners wanted twice as much. Trials did not bring it down, since the chain's one lane was nearly always stuck.

**Fix.** A block that mines a stuck call's no-op, which needed no large raise, now excuses the calls that were signed before it, as a full block does. Their raises teach nothing.
In that seed no first tip then passes 0.02 gwei. `TestACallThatWaitedBehindAStuckOneDoesNotRaiseTheOffer` failed before.

| Option | Verdict |
|---|---|
| Any no-op for a reason that may pass excuses them | It mends the seed too. But a stream of failing checks could then hide a real floor. |
| Send the line again with each no-op | Not built. It saves that block, but costs a send for each call, and any other loss would still teach. |

**The cost.** If a real floor is so high that a call gets its no-op, and miners take that at once, the offer learns it only from calls that are signed afterwards. The lane's own floor still raises those that wait.
