# Sixty seconds in five blocks

## The problem

With 12 s blocks the promise holds five. [The clock](one-clock.md) gives three to the first call and one to its no-op, and the fifth clears the line behind it. So one call has a block to spare, and a line has none.

The simulation hid what that means. Its story of gaps amid faults never drew 12 s blocks, and its judge took a block time off every gap, so it passed a line that took 72 s.
With that pace, and a judge that counts all five, 45 of 150 seeds failed.

## Where the blocks went

| Cause | Rule now |
|---|---|
| A lane learnt that pools had lost a no-op from the block that left it out. | Once its patience is used up, it repeats its no-ops twice a second. |
| A new holder waited for a block of its own before it acted. Killing the holder from 200 ms before the third or fourth block to 15 ms after it broke the promise each time. | It acts on the newest block, as the last holder would have. |
| After an election, a block could come before any node had answered the lane, and passed for an outage. | The holder waits up to 2 s for its first answer before it judges one. |
| In a line that was being cleared, a stuck call behind a sound one got a turn of two blocks. | It gets one, as a call behind a no-op does. |

The first three hold where blocks take over 5 s, and the last from 10 s.

| Seeds that failed, plain, guarded and private together | Pools are emptied at any time | But not in the last second before a block |
|---|---|---|
| Before | 45 of 150 | |
| The shorter turn, and repeats each second | 6 of 150 | |
| Four times a second | 1 of 150 | |
| **Twice a second** | 14 of 600 | 4 of 600 |
| And the new holder acts on the newest block | | 2 of 600 |
| And it waits for its first answer | | 1 of 900 |

On real processes and Ethereum's model, once each, a line whose no-op the pools lost was cleared after 58 s, where it had taken 106 s.
With sound calls between the stuck ones, the line got its no-ops after 58 s, where it had taken 70 s. The block that mines the first no-op takes those sound calls, so it does not count.

**What it costs.** A repeat is one call for each no-op and one for the pending nonce. It stops a minute after the first slot fell due: through an outage of 150 s, a lane made 25 sends in each of five blocks, and then one a block.
Sixteen lanes with three no-ops each made 80 sends a second for one block. Behind a known quota a repeat may take a sixteenth of the credit for sends, so a small quota gets none.
I first allowed it half. Behind 40 calls a second, only 4 no-ops then made the fifth block. With a sixteenth 10 did, and with no repeats 11 and 5. That quota is too small for 16 stuck lanes either way: their lines took 130 s.

## A block to spare

A spare block can only come out of the first call's three. That is commit 1afc9e57. In `slot`'s test rig, builders pass over each transaction with a given chance, and each cell is of 10,000 runs.

| | Chance | **Three blocks** | Two |
|---|---|---|---|
| A sound call, alone in its lane, gets a no-op | 10% | 0.07% | 0.95% |
| A line of 16 behind three shunned calls takes over 60 s | 1% | 15% | 1.9% |
| The same | 10% | 81% | 53% |

Full chains did not tell the two apart. Neither gave a no-op in 150 of `lab/sweep`'s markets on Ethereum, and two blocks gave none in 100 seeds of `TestMarkets` at 12 s.
With repeats each second, two blocks failed 2 of the 150 seeds above, against 6.

I kept three. Two make a late line rarer, and not impossible. The orders of such a line wait a finality in any case, while a needless no-op delays a sound stop by 13 minutes.
A call that is signed late in a slot also has no real chance in its first block, which would leave it one. And the no-op would come after 24 s, so the judge of the 25 s would have had to be eased.

Giving the whole line its no-ops along with the first would spare a block too. I did not build that: one shunned call, or any unseen outage, would then cost every sound call behind it.

## What failed

- **Reading the pending nonce four times a second, and marking no-ops as unsent each second.** That nonce may count the replaced call, and behind relays nothing, so the reads added little. It had no end, and ignored quotas.
- **Raising no no-op for a block that nodes had lost it for.** It shortens a line that is late already. But it withholds the raise before the last block of the promise, which a pool that evicts by price would need.
- **Counting every call's first slow block whole.** It mended a line that is signed in the last second before a block, which takes up to 61 s. But an outage then cost a no-op, in `TestAnOutageThatShowsCostsNoNoop`. Only a new holder now counts a queued block whole, which was the last of the 900 seeds.
- **Trusting the rig on sound calls in a line.** There the shorter turn clears it in 60 s, and at a chance of 1% costs 7.5% of the sound calls behind one shunned call, against 1.1%. The rig does not tell a lane that a block took its own calls. Real processes showed that this block does not count.

## The judge

It now counts every block time. My first version then failed seed 40000429, in which the fourth block was full to the last gas. The promise does not count such a block.
So a gap that holds a full block or a missed slot is still let off one block time, as every gap was before. No run passes that the old judge failed.

`TestGapsFillAmidFaultsOnSlowBlocks` is new, and the older stories draw what they did. It empties no pool in the last second before a block, since that is [still open](bug-33-no-trial-of-its-own.md).

## Not explained

The scenario `gap-promise`, which has quick blocks, failed once on a very busy machine, and its output was not kept. Eighteen more runs passed, with no gap over 32 s. It may have been [bug 209](bug-209-a-line-starts-again.md), whose page also has an independent test of these rules.

Seed 91000349, with `-full 1 -slow 1`, left a gap under the stricter judge, both before these rules and with a draft of them. Miners there want a tip that no endpoint shows. It was not traced further.
