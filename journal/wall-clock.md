# The 60 s in wall time

## The problem

[Version 6's clock](one-clock.md) ran only while blocks with room left a call out and the lane had done all that it could. Each fix gave it another reason to stand still or start again.
Independent testers, all models, saw gaps of up to 154 s: bugs [33](bug-33-no-trial-of-its-own.md), [87](bug-87-model-chain-runs.md), [169](bug-169-most-sends-fail.md), [260](bug-260-slower-than-its-preset.md) and [331](bug-331-brief-spikes.md) to [333](bug-333-no-bump-and-no-noop.md).
Since [a bystander's lost try is not charged](blame.md), the clock no longer needs evidence against a call.

## The rule

`slot/clock.go` counts wall time from signing. A pause, a lack of funds and a market over the no-op's ceiling start it afresh.
A lane that is cut off from blocks, sends, signers or agreeing endpoints goes on counting. After 6 s of that it gives up no call, and after 20 s the whole stretch is taken off. So no short run of bad luck stops the clock.

`slot/plan.go` plans back from 60 s, by the beat that `slot/beat.go` measures. The last 20 s, and at least one block, are kept for no-ops in place of the whole line. The turn before that is the first call's last.
A new holder goes by the journal's time, unless the stores' count is 20 s or more short of it. No format changed.

## A flat deadline, or turns

Both are in commit fb01bc77, where a constant chooses. The flat one gives every call its no-op at 25 s, wherever it stands.

These are the simulation's mixes, once each: 1 and 16 lanes, plain and guarded, with nobody, the holder or the leader killed. A calm row has 12 runs, and one with hanging sends has 36.
Each cell is the late runs, the longest gap, and the sound plain orders that lost a try. "Before" is 4fb59a60, which has version 6's clock.

| Blocks | Stuck calls | Before | Flat | **Turns** | Sound orders |
|---|---|---|---|---|---|
| 200 ms | 1 | 0, 26 s, 0 | 0, 25 s, 6 | 0, 25 s, 0 | 219 |
| | 2 | 0, 31 s, 0 | 0, 25 s, 142 | 0, 31 s, 0 | 222 |
| | 16 | 0, 43 s, 150 | 0, 25 s, 186 | 0, 42 s, 150 | 264 |
| | Any, and nine sends in ten hang | 24, 189 s, 155 | 0, 29 s, 334 | 0, 48 s, 154 | 705 |
| 12 s | 1 | 0, 48 s, 0 | 0, 48 s, 18 | 0, 48 s, 0 | 219 |
| | 2 | 9, 72 s, 42 | 0, 48 s, 63 | 0, 59.9 s, 13 | 222 |
| | 16 | 12, 84 s, 186 | 0, 48 s, 184 | 0, 59.9 s, 160 | 264 |
| | Any, and nine sends in ten hang | 30, 192 s, 165 | 2, 79 s, 275 | 5, 91 s, 184 | 705 |

On real processes, once on each of three chains with quick blocks, a line of six shunned calls took 41 to 49 s with the release 2262fc80, 26 to 31 s with the flat deadline, and 40 to 42 s with turns.
Five sound calls behind one stuck call ran with all three. The flat deadline spares those that were signed a block later, and only those.

I kept turns. The flat deadline has a block more to spare, but one stuck call costs sound ones their tries, and a plain stop is then unarmed for a finality.

The five late runs came of a new holder that took a run of hung sends for an outage. With that mended, none of 168 such runs with 2 or 16 stuck calls was late, over seven seeds.
Chance can still do it: one of 48 took 96 s with a draft of that mend, and was not traced. In one run with hanging sends and a killed holder, one stuck call cost two sound ones a try: [bug 344](bug-344-a-new-holder-clears-too-soon.md).

## Five blocks

With 12 s blocks the first call has three, its no-op the fourth, and the rest of the line the fifth. If the fourth leaves that no-op out, the whole line gets no-ops with its raise.
A line that is signed just after a block is so cleared at 59.9 s, and news of that block may come after the 60 s.
I weighed a second of slack, and did not build it. Most stops are signed just after a block, so it would have cut most first calls to two blocks. [That costs ten times as many sound ones a try](five-blocks.md#a-block-to-spare).

Blocks of 15 to 20 s leave a line no turns. Slower ones cannot be in time, since a call gets two blocks and its no-op needs a third.

## What the first version got wrong

| It did | Case | Now |
|---|---|---|
| Each holder waited 6 s before it suspected an outage. | Holders change every 4 s while nodes refuse everything, so the whole line got no-ops. | A new holder suspects one until a node has answered it. |
| It took a signed bump as proof of life. | Sends hung, and a bump at each slow block kept the clock running. | Only an answer proves that. |
| A line's no-ops began at the market's tip. | Under a hidden floor, each needed a slow block to learn the price. | On slow blocks they offer what the one ahead does. |
| It doubled a tip once in each slow block. | After an outage, sound calls ran out of blocks a raise short. | The last raise is fourfold, and the line follows the tip that got one mined. |
| It cleared every line at 40 s. | Behind a quota, 400 undone calls needed 41 s, and the last got no-ops that cost as much to send. | A line that quick blocks are still taking has until 50 s. |
| A new holder knew of no answer, so one silence set the clock back to zero. | Nine sends in ten hung, and a gap took 80 s. | It trusts the last holder's count, where the journal shows that nodes had the call. |
| It noticed a lost signer only once a signature was owed, and forgave that only after 20 s more. | An independent tester, a model, stopped the signer for 27 s on 12 s blocks, and a whole line lost its tries. | Three seconds without any signature start the count afresh. |

I had expected to delete the call that outbids its own no-op, the pings and the repeats. All three stay. Without them an outage of sends costs every order in flight its try, and ends those with `once`.

## What it costs

- If miners take nothing for 40 s, or a price lies between the two ceilings that long, every signed call loses a try, and an order with `once` ends as `delayed`. Version 6 lost one or two a lane, and left the gap.
- A least tip between the ceilings costs each lane its line, and then one no-op at up to its ceiling every 25 to 60 s. [Version 6](bug-165-tip-over-the-ceiling.md) paid for two in all, and left the gap.
  My first version signed the whole line again each round, and I had dropped the test's bound. An independent tester, a model, saw 204 no-ops for 100 orders in 150 s. A lane now signs one call at a time behind such a no-op, which made it 104. On slow blocks that begins a round later. A holder that takes over an empty lane does not know of it, and risks one more line.
- An outage of under 20 s uses up turns, so it can cost sound calls their tries behind stuck ones. That holds for a lost majority too, which a new holder cannot tell from a failover. That is [bug 341](bug-341-brief-outages-count.md).
- Slow turns no longer stretch the deadline. The same tester saw sound calls lose their tries behind two stuck ones on Arbitrum's model, and behind three where a no-op takes three blocks. Version 6 had mined them after 57 and 41 s. That is [bug 342](bug-342-a-few-stuck-calls-cost-a-line.md).
- A no-op must stay in a pool until a block takes it. With pools emptied every 1.5 s on a chain that is slow to include, a line took 78 s on real processes. That is [bug 343](bug-343-pools-that-keep-forgetting.md).
- While sends hang, a lane with quota to spare repeats them ten times a second, for up to 25 s.
- Each lane whose first nonce is over a second old writes its count to the stores once a second.

## The judges

The simulation fails every late line, and the older bound with its excuses is gone. It adds one thing that the guarantees state: a block that passes over a held no-op by chance does not count once the line's spare block is used.
None of 900 new seeds failed, nor of 300 with `-full 1 -slow 0.4`, where the old code failed one. Guarded cascades showed [bug 340](bug-340-carriers-without-room.md).

A no-op needed 25 s of standstill before. It now needs 25 s of wall time, or 24 s on slow blocks. A sound, pooled call that never stood first must have reached its deadline. An unfired stop needs 5 s.
The audit and the soak's judge have the same times. [A second reader checked the weaker tests](wall-clock-read-again.md).

## The rules in detail, at version 8

So sound calls keep their tries behind three stuck ones with quick blocks, and behind one with 12 s blocks. A call [is charged](../docs/orders.md#tries) for its no-op only if it stood first for a whole turn. Time in which blocks cost more than `fee_ceiling` is no part of that.

A carrier that may be [too large for its chain](../docs/scheduling.md#if-the-chain-takes-only-small-ones) gets its no-op sooner.

A call that has waited 25 s and cannot be sent needs no turn, and gets its no-op with the first call's. A stop is one if its trigger is false, and a reorg has removed the block that fired it or it was signed a minute ago.

Where blocks take over 5 s, the first call's last raise is fourfold, and each no-op tips as much as the one ahead of it. The lane also repeats those no-ops twice a second, in case the pools have lost them. On quick blocks it begins once a no-op has been left out. It does so for up to a minute, only with quota to spare, and only while nodes answer the repeats.

A base fee above `noop_fee_ceiling` restarts the count. Tips never do, since Kestrel can only estimate them. If they stay that high for 40 s, every call gets its no-op, and none is charged.

If nodes refuse the no-op too, the trouble was an outage. That time is taken off the clock, and the call outbids its own no-op. A call can keep its try through up to four minutes of that.
