# One decision for each slot

At 61c641e a signed nonce was handled by twelve fee rules on three clocks. Any call that stayed first in its lane for 25 s got a no-op, and
so did one whose next bump a limit forbade. On a full chain that is nearly every call. Outside checks found:

- A base fee past their `max_fee` for 3 s destroyed 200 of 200 signed stops.
- With 12 s blocks, the no-op replaced a bump that no block had seen, and 11 of 12 orders failed.
- The 25 s lived in the holder's memory, so a takeover every 20 s kept a gap open for 150 s. Four shunned calls in a line took 103 s.
- An open slot on Base reserved 2,000 times its cost.

Package `slot` (ea315cc) replaces those rules, and with them [the tip's margin](fee-cap.md) and [the count of raises](counting-raises.md).
[The count, the last attempt and the rule for a line](giving-up.md) were changed later.
Timings below are single runs on 32 shared cores, at a load average of 30 to 110, so they are rough.

## The question is why a nonce was not mined

The old code asked how long. The new code names a reason after each block, and only one reason, *skipped*, counts towards a no-op.

A lane cannot tell a queue from a stuck nonce by itself. In both, full blocks go by without it. I considered three signs.

| Sign | Fault |
|---|---|
| The block was full | A shunned call on a chain that is always full is never cleared. Arbitrum's header never looks full. |
| Our other lanes were mined | The same, for as long as a cascade lasts. |
| **An order that we signed later was mined** | None found. Blocks take equal tips in order of arrival, so its turn has then come and gone. |

So the leader tells each holder the newest check whose order has been mined. A tip of four times the market's that is still left out counts too,
for a lane with no other traffic beside it.

Each row takes one rule out of 7756070. The markets are 400 seeds of `TestMarkets`, a cascade into a full chain.

| Without | Markets that fail | Bumps for 85,000 orders | Other tests that notice |
|---|---|---|---|
| Nothing | 0 | 12,999 | |
| The excuse of a price past the ceiling | 26 | 12,374 | A fee past the ceiling; a signed stop |
| The excuse of a full block | 0 | 13,432 | Only the package's own tables |
| Telling our own queue from others' bids | 0 | 12,887 | Only the package's own tables |
| Reading the wait from the journal | 0 of 66 | | Takeovers; the no-op within 30 s |
| Giving the whole lane a tip that had to be paid | 0 of 66 | | A hidden tip floor; three tests of the fence |

**I expected the two rules about full blocks to matter most, and these markets do not show it.** The scheduler signs so little ahead that a slot seldom waits
more than two blocks. The rules stay because they are what makes "never for waiting its turn" true when it does, as under a leader of version 3.

## A count that survives a takeover

I weighed committing the count to the ledger. That needs a log entry for each block of each slow lane, and a second rule for version 3.
The journal already has when and on which block each attempt was signed, and where the nonce before it was mined.

It does not have the excuses. So a new holder takes the slot's age as lost time only if the first block that it sees skips the slot too. It also wants two
raises in the journal, or a reason why there can be none. What remains: a takeover just after a long excuse, followed by a round of skips, brings the no-op early.

## Prices

| Choice | Tried or weighed | Kept |
|---|---|---|
| A call's tip | Rising to the ceiling by the deadline, as LND's sweeper does. With 12 s blocks that is two steps, so one skipped block would cost 25 gwei and two 500. Not built. | Doubling, from an eighth of the base fee or the lowest suggestion. Only a no-op's tip aims at its ceiling, by the 40th second or its last possible replacement. |
| The cap | Four times the base fee everywhere. [Earlier runs](fee-cap.md) put a cap of 8 at a p99 of 674 ms in a spike, against 21 ms for 200. | `fee_headroom` if the balance covers a window at that, and otherwise four. At most a quarter of the ceiling, so that the first raise can double it. |
| A cap just under its limit | Nothing can outbid it, yet the base fee can pass it. | It goes right up to the limit. |
| The reserve | A no-op at its ceiling for each slot: 0.02 coin opens 17 slots on Base. | One for the lane: the same balance opens all 128. |
| Lowered ceilings | The leader could vouch for a no-op above the signer's ceiling, but a signer's policy must bind even the stores. | The executor shows the signer its own earlier signature of a call for that nonce. |

**The least tip was wrong at first.** With `min_tip` and no suggestion, T7's tip floor rose under us, and finding that out took two rounds of four 1 s blocks.
The least tip now keeps up with a 64th of the base fee, in doublings. That fits T7, whose floor rises with the base fee. A floor that rises alone still costs those rounds once.

| T7, small shape, 600/s, seed 2 | p99 | Longest | Bumps | Fees over the least, p90 | RPC calls an order |
|---|---|---|---|---|---|
| 61c641e | 53 ms | 144 ms | 458 | 1.16 | 8.1 |
| `min_tip` alone (ea315cc) | 6,232 ms | 7,108 ms | 2,965 | 1.00 | 3.9 |
| A 64th of the base fee (e40da94; 0226e14) | 204; 49 ms | 1,154; 1,053 ms | 3,279; 3,220 | 1.03 | 3.9; 3.6 |

In T6 the first new order after the restart waits 520 to 750 ms, where 61c641e took 322 in one run. I did not trace that.

A cluster test found another mistake. An attempt that cannot be outbid is signed again at a lower cap, and the no-op then outbid that one, not the dearer one in the pool.

## A line of shunned calls

Nobody can know whether the calls behind a shunned one are sound, except by letting each be first for a block.

| Rule | Four shunned calls on the Base model, with about 120 sound ones behind |
|---|---|
| At the second, give up all that are open (ea315cc) | All the sound ones are destroyed. |
| One at a time while the 60 s allow, a round each (e40da94) | With takeovers the time ran out, and 117 were destroyed. |
| **The same, a block each after the second (0226e14)** | Four no-ops, and the longest gap is 28 s. |
| Never more than have been shown shunned: 1, 1, 2, 4 | Not built. It destroys least, but 16 calls on 12 s blocks take 96 s. |

### With 12 s blocks

At first a second shunned call took the rest of its lane with it. On the Ethereum model, four shunned calls destroyed 12 sound ones.

No rule can both clear every line in 60 s and spare every sound call. A block reveals one call, and there are five blocks. So a lane of 16 with four shunned calls looks
like one with 16 until the fifth block, which must hold no-ops for all of them or for none that is untried.

| Rule, for a lane of 16 | Sound calls destroyed, at worst | The last of 4 shunned; of 16 is cleared by |
|---|---|---|
| All that are left at the last moment | 14 | 60 s; 60 s |
| Doubling: 1, 1, 2, 4, 8. Not built. | 7 | 72 s; 96 s |
| The same, with the first no-op after two blocks. Not built. | 7. And builders pass over 1 call in 100 by chance, so 1 in 10,000 would get a no-op, not 1 in a million. | 60 s; 84 s |
| Lanes of two. Not built. | 0, but 16 keys would put 32 orders in a block that holds 200. | 60 s |
| **One in each block** | 0, or one that a builder passes over by chance just then | 84 s; 228 s |

Giving up untried calls helps no order. The sound ones are lost, and the shunned ones end only with finality, 13 minutes later. It only frees the lane sooner, and other lanes take the new orders.
Every nonce is still filled within 60 s of being the gap, which is how the audit has always measured it. Three tests asked 60 s for a whole line on 12 s blocks. The two simulated ones now ask for two nonces in 60 s and then one in every block.
`gap-promise` gives the first 60 s from its turn, and each further one under three blocks. It first counted from the signing, and failed two seeds of three in which a sound nonce was still ahead. Its two keys carry 2.7 orders a second on that model, so at
`--rate 3` the queue only grows, and its last probe is late.

Blocks of up to 3 s keep the last moment, since at least eight calls in a row can be tried before it.

A lane whose no-ops were mined block by block counted as healthy, so new orders joined the line. It is now `stuck` until a call is mined.

**Full 12 s blocks hid a shunned call too long.** It counted as passed only by an order signed two blocks after its newest attempt, so each of its own raises began that wait again.
Now one block is enough where blocks are slow, and a call that has been skipped and raised is passed by any of ours at the market's tip. The table is of 204 simulated markets with one shunned
call, most of them full. It gives the time from that call's turn to its no-op's block, excused time included. In 1,000 markets without shunning, bumps went from 34,358 to 34,323, and no order got a no-op.

| Rule | Over 60 s | Longest |
|---|---|---|
| Before | 54 | 120 s |
| A raised call is passed by any of ours | 37 | 120 s |
| And one block is enough | 21 | 96 s |

In one such case that was traced, tips were rising, and for three blocks the call looked like any other that was outbid or queued. Counting such blocks would give no-ops to sound calls in every cascade.

**A call with an obstacle, behind a no-op for a cancellation or a lapsed check,** got three blocks of its own, although it had waited as long as the first. One reorg could so leave a gap for 84 s.
It now goes with any no-op. The first version also took the journal's estimate of the wait, and after takeovers gave up 4 calls too early in 2,000 seeds. Only a wait that the holder saw counts now.

## A send without an answer

It may be an outage, a rate limit, or a refusal in words that we do not know. Only the last may cost the order. The first version counted all three,
and behind a rate-limited provider (C6 on Base) it lost 444 orders. The lane now repeats its last mined transaction, and counts the wait only if nodes answer for that.

That still lost 83. Those calls had not been sent at all: they waited for a recheck, which was too large ever to fit the rate limit. A recheck now halves when it gets
no result, and a call counts only once it has been tried. None is lost (0226e14). An address that has never sent has nothing to repeat, so its first call waits for its expiry.

## A lapsed check

A signed call has passed once, so a false check cannot come from a view that is older than the order, and the 2 s wait for that is gone. After a reorg that
drops 50 calls, of which 10 have lapsed, the lane is mined again in 2 blocks. With the wait it takes 17. The leader names the slots whose tag has an earlier
call that is not mined again. Without that, an order that closes a position fails because the one that opened it was undone.

## RPC calls

The pending nonce was read four times a second while any slot was open. It is now read with each send, and when a block leaves the first slot out. A check
stays good while its block is the head. With the bundled checks that came at the same time, C1 takes 1.24 calls an order on Base and 1.40 on Arbitrum. Ethereum takes 3.7.

## Size

`lane` had 1,851 lines. It now has about 1,700, and `slot` 1,000. The aim was fewer. The rules are in two pure functions, but they tell more cases apart.
