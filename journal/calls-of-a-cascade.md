# The calls of a plain cascade

**The problem.** Through three ordinary providers, a cascade of plain orders on Base landed 114 a second with views and 45 with direct conditions. The quotas allow about 225 and 120.
An order took 6.7 or 19.8 calls, where the target is 3.3 or 7. **The targets are still missed.** About half of the gap is closed.

All figures are single runs of case R1, on four cores of a busy machine, with 16 keys and no quota configured unless it says so. Every audit passed. Equal runs differ by about a tenth, so smaller gains are not shown to be real.

## Where the calls went

I logged every request, for 3,000 orders with views on three executors.

| Calls for each order | At first | Floor | Why |
|---|---|---|---|
| Checks | 3.9 | 2, and 4 a batch | A simulation on two endpoints, and on each a lens call and a canary. The third was often asked too, and there were 1.5 checks an order. |
| Heads | 0.6 | 3 a batch | The median batch had 6 orders. |
| Sends | 1.1 | 1 | Some were repeated. |
| Following, repairs and the rest | 1.0 | 0.05 | |

So 3.3 needs batches of about 28, and next to no waste. The farthest provider also used only two thirds of its quota, while the others refused calls.

## What each change gained

Each row adds one change to the row before.

| Change, on three executors and 3,000 orders | Orders/s | Calls | Checked twice |
|---|---|---|---|
| None | 114 | 6.65 | 35% |
| A check waits for a block that is due within a round trip (03e9897c) | 104 | 7.18 | 16% |
| A large check asks only the two endpoints with most credit (9f5b80c5) | 130 | 5.43 | 8% |
| A backlog is checked in large batches, on credit (7bc6f0f2) | 140 | 5.22 | 11% |
| Its sends go to the endpoints in turn (b82b9344) | 167 | 4.91 | 10% |

The first cut the checks from 4,443 to 3,565, and gained no rate by itself: that run lost more to refusals. "Checked twice" counts the checks of bumps too.

| Change, on 24 executors and 6,000 orders | Before | After |
|---|---|---|
| One small late batch no longer shrinks all others, and small ones grow back quickly (3e79bc7a) | 155/s, 4.92 calls, batches of 6 | 157/s, 4.57, batches of 16 |
| The leader spaces batches by what the quotas pay for (fcd37392) | 132/s, 5.13 | 161/s, 4.26 |
| Without credit for sends, a lane rechecks once a second (2fff75fc) | 161/s, 4.26 | 148/s, 4.76 |
| The last two together, with the quotas configured | 169/s, 4.03 | 182/s, 3.96 |
| A large send gets time to reach a distant endpoint, on three executors | 150/s, 4.83 | 170/s, 4.50 |

Large batches first made things worse in one way. Executors that each waited for their own credit fell into step, and use swung between 3,000 and 18,000 units a second. Different sizes for each signer did not part them, so the leader does.
The row on rechecks shows no gain: that run overshot the learnt limit twice. It is kept because another run spent 6,000 units a second on rechecks for five sends.
The last row is mostly chance too, since sends fell only from 1.15 an order to 1.07.

## No second check

The [promise](bug-27-stale-head.md) is unchanged: a check reaches the block that the endpoints served as it began.

| Option | Verdict |
|---|---|
| Excuse a block that was made during the check | Not built. Nothing tells it from one whose news was on its way, and those are half of the repeats. |
| Ask for the heads, then check | Not built. Every check would take two round trips. |
| In a backlog, use the last batch's heads | Not built. It saves three calls a batch, and makes every check older. |
| **Wait for a block that is due within a round trip** | Kept. It is no slower than the repeat, and makes no calls. |

On a calm day on Base, repeated first checks fell from 39% to 10%, and to 1.5% once the round trip came from the endpoints' record and not from each lane's own checks (3a9b0c93). Calls fell from 18.9 an order to 13.0.
The p99 until a block was 608 ms before, and 637 and 693 ms after. A block that is skipped costs a wait of up to two and a half round trips.
It does nothing where processors are the delay. In a burst of 4,000 on loopback, a third of the orders were still checked again for a newer block.

## Where it stands

| Run | Orders/s | Calls | Share of the allowed rate |
|---|---|---|---|
| Base, views, 6,000 orders, worst of three new seeds | 159 | 4.77 | 0.70 |
| Base, views, 11,279 orders on 24 executors | 167 | 4.08 | 0.74 |
| Base, direct, 2,000 orders | 86, from 45 | 9.71, from 19.8 | 0.72, from 0.38 |
| Arbitrum, views, 3,000 orders | 182, from 121 | 4.46, from 6.32 | 0.77, from 0.52 |
| Ethereum, views, 1,500 orders | The chain's 14 | 4.92 | Met |

In the worst run, the 1.8 calls over three were about 0.65 for the rechecks of bumps and resends, 0.45 for batches of only 16, 0.3 for checks that met refusals or went to the third endpoint, and the rest for bumps, repeated sends and following.
Refusals come in the first seconds, before any limit is known, and whenever the learnt limit has grown past the true one. With configured quotas the share was 0.81.

## Tried or weighed, and left out

- **One recheck before a line's bumps** (ec174892), since half were of calls that were already mined. It gave 165/s and 4.62 calls for 159 and 4.77, and delays real bumps by a round trip.
- **Asking only two endpoints for their heads.** It saves one call a batch. One slow reply in 200 would put a whole batch at risk, which costs about as much.
- **Dropping the read of the pending nonce.** It is one call for each send of a batch, only on chains that show a pool, and is how a dropped transaction is found at once.

## The overshoots

A later log of 4,000 orders with views showed where the rest goes. Between overshoots, about 200 orders a second were signed, at under 4 calls each.
But the first burst passed all three quotas, every check got only some of its calls through, and the next five seconds signed 90 orders. The learnt limit outgrew the true one after 18 s, which cost three more.

| Tried, each in one run beside its control | Orders/s | Calls |
|---|---|---|
| A batch that was late together with others is not split (f1ca0de8) | 140, for 148 | 5.4, for 5.0 |
| A burst begins with 32 orders in hand, and grows by a quarter each round | 146, for 155 | 4.8, for 4.8 |
| The same with direct conditions | 81, for 85 | 10.4, for 9.7 |

Both were dropped. The slow start only moved the overshoot a second later, since a provider's saved credit hides the limit until then.
A third idea is untested, as its runs had too few cores: begin no check while a quorum refuses calls and no limit is known.

## Faults at the peak

In two runs of the plain R4 with 3,000 orders, none was lost, and the slowest urgent order took 4.4 and 5.4 s, where 3 s is allowed. The longest gap of the first was 3.3 s.
In the second, lanes had room half a second after the faults, and the leader handed out nothing for 5 s while the chain's follower caught up. The cause was [the search for the fork](following-a-reorg.md).

## What a tester found

An independent tester, a model, ran cascades of 80 to 400 orders on go-ethereum and on anvil, which made blocks 0.1 to 3.5 s apart. Three gateways allowed from 600 units a second to any number.
One of them gave stale state, hid a gas limit's effect, lagged, swallowed sends, hung on large requests or reset at overrides. No order traded twice or on a false check, and no sound one failed.
Of 923 orders whose precondition had just turned false, beside a lagging endpoint, none was signed. Behind 600 units a second, 80 orders took 58 s, and version 5 had confirmed none after 90 s.

| Find | Now |
|---|---|
| A call that outgrew its gas limit could hold its lane for ever, or be sent again untried | [Bug 172](bug-172-outgrown-and-unaffordable.md) |
| When a large check's two endpoints disagreed, the third was asked only after a timer | It is asked at once. In a test the check takes 190 ms, from 300. |
| A lagging endpoint's unused credit counted as room for checks, which then overran the poorest quota. 161 orders took 84 s, and 69 s on version 5. | It counts only if too few others keep up. They took 71 s, and that quota refused a third as many calls. |

Beside a lying endpoint, 400 orders took 24 to 28 s in four runs, and 15 to 20 s on version 5. In one run after these mends, on a calmer machine, they took 14 s and 15 s.
The changed tests were read, and no judge is looser. It did not try an endpoint on a real fork, urgent orders behind a shunned one, reth, Nethermind or Nitro.
