# When a call is given up

[The slot's decision](slot-decision.md) still destroyed sound orders in three ways, and its rule for giving up had grown to ten cases.

- [The soak](soak.md) lost 13 of 5.3 million near the fee ceiling.
- The market sweep gave up 28 in 3,400 Ethereum markets, 20 of them in C3.
- A takeover counted time that had an excuse.

On 12 s blocks, a line of shunned calls also outlasted the 60 s.

## An attempt that nothing can outbid

Pools take a replacement only at a tenth more. A cap within a tenth of the ceiling is therefore the last, and it kept whatever tip the market asked at that moment.

| Option | Result |
|---|---|
| Sign nothing until the cap leaves room for a bump | Not built. It lowers the ceiling by a tenth, and the bump is then stranded in the same way. |
| The last attempt tips its whole cap. It is the last only if the base fee and the tip leave no room. | An attempt with room was often under the next block's base fee. That block counted as a skip, so two chance passes did the rest. |
| **The same, if the highest next base fee leaves no room** | Every attempt is good for the next block. C3's cost on Ethereum went from 0.99 to 1.02 times the ideal's, and its worst from 1.04 to 1.12. |

So an attempt either leaves room for one more, or offers all that it may. A call can then be under the market only if the ceiling or its `max_fee` is.

**I expected this to remove C3's losses, and it did not.** Each row is C3 on Ethereum from seed 5,000,000, and adds to the one above. Printing the last six blocks before each no-op found every cause.

| Change | Markets | Given up | What the next ones showed |
|---|---|---|---|
| Before | 700 | 6 | |
| The last attempt tips its cap | 1,400 | 6 | A call was signed again one wei lower, although a pool held it, and went to the back. Near the ceiling the market's tip is cut to fit, so a tip of four times that proved nothing. |
| Both mended | 1,400 | 4 | The attempts under the next base fee, as above |
| Room by the next base fee | 1,400 | 7 | Once a later order had been mined, every full block counted as a skip, even one that took none of ours. |
| **A block counts only if it mined others of ours** | 4,200 | **0** | |

What is left is chance. The model's builders pass over one transaction in a hundred, so one in a million is passed over three times running. C2 gave up 2 of about 9 million that way.
Waiting for a fourth block would leave the no-op one block within the 60 s, where the design asks for two.

## The count is kept in the stores

A new holder used to take a slot's age as lost time. Every rule then needed a twin that asked what this holder had seen for itself.

| Option | |
|---|---|
| The leader remembers the count | Not built. It is lost when a holder and the leader die together, which a test does every 9 s. |
| The ledger keeps each excuse | Not built. In a cascade that is a write for each lane and block. |
| **The ledger keeps the count** | One small write a second for a lane that is being skipped, and none for any other. |

A new holder may add up to 3 s, or one block, that nobody watched. Until a shard is upgraded, a takeover starts the count again, as in version 3.
With an exact count, `overdue` has three cases.

The simulation then found two mistakes of mine, in 5 of 6,000 seeds with mostly 12 s blocks. A last bump was given up 250 ms after it was signed, since no further one was possible. And blocks that
moved the lane by no-ops were held against the calls behind. Those blocks now use up the promise, but only a lane that stands still makes a call overdue.

## A line on 12 s blocks

[No rule can both clear every line in 60 s and spare every sound call.](slot-decision.md#with-12-s-blocks) The first choice was to spare the calls, and four shunned ones then took 84 s.
The 60 s are a promise, so the line is now cleared, on the narrowest evidence that I could find:

- Two calls in a row were ignored. One shunned call costs no other.
- The first one's no-op was mined without a raise. If it needed one, the chain wants a higher price. The next call then offers what that no-op paid, and the lane follows. Before this test, one seed lost 14 sound calls to a hidden tip floor.
- The call's own 60 s are at stake. One that was signed later gets its trial.

The price is plain: behind two shunned calls on Ethereum, up to 14 sound ones that were signed with them fail as `unincludable`. With `rearm` they get successors.
One run with ten shunned calls lost 39 sound ones. The second rule has a price too: when a builder passes over a no-op by chance, that is raised to its ceiling, and in one run the shunned call behind it then offered 500 gwei.
Giving up a growing part of the line as the end nears went too. It saved a few calls only when a line was barely longer than could be tried.

## A sequencer that never answers

Arbitrum's sequencer answers a send once it is mined, so a shunned call gets no answer, just as in an outage. `gap-promise` on that model destroyed 42 and 60 sound orders for four shunned ones.
Three delays added up, so that the first no-op came at 50 s and the rest of the line went with the second.

| Cause | Change | First gap |
|---|---|---|
| Each holder needed 8 s to find that nodes answer for other transactions | It asks every second, and the stores keep the finding | 43 s, and only the four fail |
| The trial waited for two raises, which are not made for a call that no node has answered | It does not wait | 28 s |
