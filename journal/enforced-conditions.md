# Conditions that the venue enforces

**The problem.** A guarded cascade's floor is 0.57 of the ideal sender's time, and the target is a half. Only less gas can move a floor.
A precondition on the position's health takes [24,270 of a member's 161,780 gas](filling-blocks-with-carriers.md). A venue like Aave reads the same health again, and reverts on it.

So a trigger or a precondition may be `enforced`: the client's word that the call reverts whenever it is false. Kestrel still reads it before every signature, and leaves it out of the carrier.

## Where it is read

A view warms the storage that its call goes on to use. If the gas trial had the condition, the call would look cheaper than it is on chain, and a venue that swallows a lack of gas could confirm with no trade.

| Option | Calls for a carrier | Verdict |
|---|---|---|
| Keep the conditions in the two runs of the gas trial | No more | Unsound, as above |
| Keep them in only the ample run | No more | The runs no longer use the same gas, which is all that the trial compares. |
| Read each in a frame that reverts, within those runs | No more | A postcondition's frame could do it. But it needs a harmless call to a contract, and its records would move the gas of those behind. |
| A third run of the whole carrier, with them | One more | Half as much gas again at the providers, where gas already binds. |
| The lens | One more | Its updates and views do not come from the guard, so a value could differ from what `enforced: false` reads. |
| **A third run of only those conditions** | One more | Chosen. It takes a sixth of a run's gas, and needs nothing new of either guard. |

That run, the *reading*, has a member for each order that needs one, with the same tickets and updates. Its call is addressed to the guard, which refuses it after the conditions. So `Refused` means that they all held.

No member's call runs in it, so each condition is read as if its order stood first. A false one is therefore its order's own fault at once, and takes no check alone.
If a member ahead makes it false, the call reverts in the gas trial, which is what the client declared. **If that declaration is untrue, such a member is signed,** where a condition on chain would have stopped it. So is one whose condition turns false after signing.

## Fee bumps

A lane has only a carrier's calldata, which lacks the conditions and may lack their feeds' bytes. So the ledger makes the reading's calldata as it journals the carrier, and keeps it in the manifest. It is in no log entry.

If a condition is false there, the carrier is not bumped. After 5 s it gets a no-op, as `delayed`, which costs no member a try. A member that the guard would skip anyway does not count, so an order's own success in another carrier stops no bump.

The same holds before a late first broadcast, and before a resend. I first spared those the reading, since they add no signature, and one position that a rival has taken then holds up sixty others.
But the guarantees promise that check, and [bug 600](bug-600-enforced-on-an-old-block.md) showed what comes of differences from a plain order.

## What it means elsewhere

| | Meaning | Why |
|---|---|---|
| A trigger | The same as on a precondition | A liquidation's trigger is its loan's health. |
| A postcondition | Refused | A call that reverts unless it holds needs none. |
| A plain order | Nothing | It never pays for a condition on chain. Refusing it would break clients when a contract leaves the guard. |
| It turns false after signing | The call reverts, and is not skipped | At a carrier's head that counts against `retry_reverts`. |

## Evidence

- `TestEnforcedConditionsChangeNothingOfWhatIsSignedButALittleOfItsLimits` has a lane check random carriers on the guard's bytecode, at a venue that swallows a lack of gas. With conditions that read the calls' own storage, it signs the very bytes and limits that it does without them.
- The simulation's clients declare conditions in `TestEnforcedSeeds`. Its checker wants each left out, read before the first signature, and true at the block of each bump. The audit has the same three rules.

## What it gains

These are `R2`'s part `enforced`, as single runs on four cores of a busy machine. The target is half the ideal's p99, and half a second or a block.

| | p99 | Target | Gas over the ideal's |
|---|---|---|---|
| Base, seed 3182555448, before [the first wave was paced](pacing-carriers.md) | 13.1 s | 9.9 | 0.47 |
| With that | 10.7 and 12.3 s | | 0.45 |
| With large checks spread over all three providers | 9.7 s | | 0.45 |
| The same on seed 2727087124, whose market surges | 10.3 s | 9.9 | 0.45 |
| Arbitrum, on that seed | 14.1 s | 14.1 | 0.45 |
| Ethereum, three seeds at once | 72.0, 60.0 and 60.1 s | 72, 72 and 66 | 0.48 |

An order's gas on Base falls from 161,400 to 136,700. On Aave's own bytecode it falls from 150,300 to 128,300, and `R7`'s p99 from 48.0 s to 40.1.

Less gas fills a block with more orders, so the providers must check a sixth more of them in a second, with the reading besides. Two of them could not, and the third was passed over as too slow once a carrier's own gas had been added to its distance.

`R9` and `R4` ran once on Base with the health enforced, and their audits were clean.
