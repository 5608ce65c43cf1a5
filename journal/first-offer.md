# The first offer is one that gets mined

This closes bugs [35](bug-35-tip-floor.md), [142](bug-142-just-under-the-ceiling.md) and 157, and the short pool of [56](bug-56-urgent-orders-wait.md). The lane has the other half of 146: a call that only waits behind ours is not raised.

**Problem.** Version 5 had three tips beside the market's: a floor that was learnt from raises and lapsed after 15 s, an offer that only short-lived orders switched on, and trials of that offer.
An independent tester, a model, let miners want ten times `min_tip`, which every endpoint suggested. Ordinary orders ignored the suggestion. Each time that the floor lapsed, all traffic tested it at once, and the chain stalled.

**Invariant.** `TestFirstOffers` in the simulation draws a floor, a block time, one key or four, an election, and nodes whose advice is true, absent, wild or an echo plus a tenth.
Once the floor is learnt, no two calls offer less at the same time, at most four do in two minutes, and none offers over 16 times what is needed. Version 5 failed 4 of the first 10 seeds.

**Choice.** There is one offer (`schedule/offer.go`). It rises to a suggestion that is news, and when blocks show that it is too low. It has no lifetime: it falls only with the suggestion, or to a tip of ours that was mined.
One transaction at a time tries a quarter of it (`schedule/trial.go`).

## Options

Those without numbers were weighed by argument, and not built.

| Question | Option | Verdict |
|---|---|---|
| Who tries a lower tip | Always a no-op | On a public chain the suggestion is nearly always over the least tip, so a calm day would buy no-ops without end. |
| | Always an order | A stream of orders with three blocks to live would either lose one at each trial, or pay a passing rise for ever. I had planned this until I read the tests of bug 35. |
| | An order with time, and else a no-op | Chosen. The phase in which all orders offered less is gone. |
| May an order wait for the offer | Always | A suggestion that is too high would keep thrifty orders out, as it once did. |
| | Never | Under a true floor each thrifty order would hold a lane for 25 s. |
| | Only in the pause after a failed trial | Built, and lost: see the test below. |
| | From a lesson or a failed trial, for as long as trials follow | Chosen. |
| What raises it | Only a raise that is mined | Orders that expire first would teach nothing. |
| | Only steps while blocks take nothing | One shunned call would multiply every order's tip by 64. |
| | Raises, and steps for orders in a hurry | Chosen. Both move the same number, and a trial follows each leap at once, so chance cannot ratchet it. |
| Which tips may be echoed | Those over the suggestion, with a margin of two, as before | Every order now offers the suggestion, so a node that adds a tenth would compound it. |
| | All, other shards' too, with a margin of a quarter | Chosen. A true rise within that margin costs one raise. |

An urgent order now doubles the offer too. Without that it would tie with a flood wherever the offer, and not the bids, sets the tip.

## Under the ceiling

Four rules kept room for urgent orders: seven eighths once one had been seen, a third of the way to 96% for each block, no loans near there, and a bound on what is unmined.
The last implies the middle two, since a block that the leader has not seen still counts as unmined. It is now the only one. Its part for the lift never goes negative, which was one cause of bug 142.
The other was a least tip that was not cut to the ceiling, and closed every lane over 97.3% of it. `TestOrdersAreMinedAtAnyBaseFeeUnderTheCeiling` covers 95% to 99.9%.

With a ceiling of twice the first price, over 8 markets of the Ethereum model:

| | Orders that landed, of 13,591 | Within five minutes | Urgent ones within three blocks, of 30 |
|---|---|---|---|
| Four rules | 13,002 | 9,255 | 30 |
| One | 13,184 | 10,313 | 28 |

So urgent orders lose a little, since other users now have 4% to push the fee through, where they had 12.5%. The other cases on Ethereum did not change, but for the spike's worst time, from 1.12 to 1.05 of the ideal's.

## Blocks that are full of bytes

No header shows them, and the scheduler signs by gas. In the simulation a block takes six transactions, and 150 orders come over five blocks. An urgent order then waited 19 blocks:
every lane had about 38 ahead of it, and it did not pick the shortest. A lane is now also kept once a healthy lane's first slot has waited for over a block while blocks take our calls,
and an urgent order goes there even before it is clear. It waits 2 blocks. Bounding what is signed by what the last block took was not tried, since one small block would then throttle the next.

What is left: a block that holds only the slots ahead of an urgent order looks to the other lanes like one with room. Some then doubled their tips, twice at most.
That became [bug 166](bug-166-bidding-for-bytes.md).

## On real processes

| Case | Result |
|---|---|
| 1,200 orders in a minute, and miners want ten times `min_tip` | 2 waited over 5 s. The p99 was 3.0 s, on a chain that may keep a transaction for 3 s. |
| 200 orders with 4 s to live, and 30 times | All confirmed. |
| 1,500 orders of 3 KB, and blocks of 130 KB | All confirmed on their first attempt, and an urgent one took 2 s. |
| Blocks often take nothing from the pool | The tip went from 0.0021 to 0.0031 gwei at most. |

## Wrong guesses

- I let the pause grow with every failed trial. A floor that was learnt in steps then began with a pause of minutes, in which thrifty orders waited. It now starts afresh for an offer four times as high.
- I kept a trial's lane clear until its blocks had come. On a halted chain they never do, so time ends it too.
- For the short pool I first called such a burst a backlog. That also switched off the rule by which reverting orders give way. Now it only keeps a lane.

## Cost

- Orders on a chain with room pay the suggested tip until two or three trials have brought it down. No call is added: the suggestion was read already.
- Under a true floor, one order waits `inclusion_blocks` longer after 15 s, after a minute, and then every four minutes (16 on Ethereum).
- The code did not shrink: 404 lines in three files became 420 in two. What went is rules: the floor's lifetime and its growth, the second tip, two phases of the trial, and three rules under the ceiling.

## Tested by another

An independent tester, a model, ran streams of orders on real processes, most of them beside version 5, and judged by the chains' own logs. No order was doubled or wrongly reported. It found five faults, each now with a test that failed before.

| Case | Before | Mend | After |
|---|---|---|---|
| Ethereum, a true floor of 1.3 gwei, orders with 80 s to live | Each trial's no-op paid a tip of 1,000 gwei. Version 5 paid 1.95. With 12 s blocks its first raise already counted as a blocked lane. | A no-op that has only tried a lower tip is first raised to the offer. | 1.95 gwei |
| A hidden floor, and an order every 20 s: 2 gwei on chain 9003, 0.3 on Base | None of 13 calls was mined in over two minutes. A call's 25 s end before its raises reach the floor, and only a mined call taught anything. Version 5 failed all six on 9003. | A no-op that was mined only after a raise of its own is a lesson too. | On 9003 all six confirmed, with three no-ops. |
| A true floor of 0.5 gwei, and an order a second that can pay 0.3 | When a pause ended, all that had waited were signed at once: 64 no-ops on three chains. On 9003, 118 of 500 other orders waited over 10 s. | The proof outlasts the pause while trials follow, and a lesson is a proof too. A no-op makes the trial if only such orders wait. | 13 no-ops, and 32 orders. Those came before the first lesson. |
| Only urgent orders, and a floor of 1 gwei that passes | They paid 1.07 gwei for ever, since none carries a trial. Version 5 was back at 0.004 within 15 s on 9001. | A no-op makes the trial. | It falls at the next trial. |
| A floor of 42 gwei that passes, as endpoints show | The tip stood until the pause was over, up to four minutes. | The pause is cut to the first one's length. Ending it would let a noisy suggestion buy no-ops. | 15 s |

A wrong guess: every no-op that ended an unmined call was at first a lesson. One shunned order would then have multiplied the offer by 16 at each of its tries. A floor within a tenth above a call's last raise still teaches nothing, since that looks the same.

**What held.** An echo of one and a half times our tips, a wild suggestion that stands or moves, two shards with an election and a restart of every executor, a shunned order, and a minute of empty blocks lifted no offer for long.
C1 on three models, C3 on Base and Arbitrum, and C4 lost no order, on seed 1 and before these mends. Against the ideal sender, their costs were within 3% of version 5's and their times within 1%. In absolute terms C1 paid up to 7% more for a gas, and C4 took 6% longer. Mixed faults passed the audit on Base, Arbitrum and BSC.
The older cases of bugs 35, 146, 157 and 163 passed unchanged.

**What is left,** as in version 5. Under a hidden floor on Ethereum, the first no-ops pay their whole ceiling, to keep the 60 s.

C2 on Base is slower than version 5, and can miss its target. On a busy machine the other tags' p99 was 665 ms before these mends, and 638 and 694 ms after, against 506 ms. Those are ratios of 1.35, 1.20 and 1.48, where 1.25 is allowed.
It signed over five times the bumps. That was [traced and mended later](tips.md#a-rise-must-be-worth-its-bumps).

**Not tried:** C3 on Ethereum, an upgrade under load, go-ethereum's own oracle, and the soak.

**Judges.** The changes to the models, the ideal sender, the sweep and the soak's chain follow the chains' rules, and loosen no target. The test of blocks full of bytes had gone from twice the usual tip to five times. It now allows two doublings and no more.
The audit and the simulation now also allow a trial's no-op beside an urgent order or one with a `max_fee`, at the same bounded rate. `learnAWildTip` keeps its floor until it has seen the thrifty order wait, since a trial now follows at once.

## What no sender can fix

A floor shows only once a block has left a transaction out, and a true rise to just over a tip of ours looks like its echo. The [guarantees](../docs/guarantees.md#where-orders-wait) say so.
The first order under a hidden floor of 500 times the least tip can even use up its 25 s, and then needs a second try.
