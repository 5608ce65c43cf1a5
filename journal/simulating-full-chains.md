# Simulating full chains, and parts that stay broken

## Problem

[The simulation](simulation.md) had passed 100,000 seeds while real cascades lost most of their orders. It could not have seen that, for three reasons.

1. Its blocks never filled, and came every 100 to 500 ms.
2. Its checker took `fee_limit` from any signed order, and `unincludable` from any that was 25 s old.
3. It mended every fault before it asked for progress.

## What changed

**The chain.** Every block now has a gas limit, and takes transactions by tip, or on a sequencer by arrival. Three chains in ten also have blocks of 16 to 50
orders, an EIP-1559 fee, and a crowd that bids for room and leaves as the fee rises. Some have 12 s blocks with missed slots, a finality of 32 blocks, or a pool of
16 for each sender. The crowd is invented, and shares no code with the model chains or the scheduler.

**One clock for each lane** (`gaps_test.go`). It runs while the lane has a journaled slot, and the chain makes blocks at a base fee under the ceiling that do not move
the lane. Waiting one's turn, a halt and a high fee therefore take no time. Both promises read this clock:

- A gap must be filled before it shows 60 s. Takeovers do not restart it, and neither does a no-op, so a line of shunned slots is one gap.
- A no-op for `fee_limit`, `unincludable` or `policy` needs 20 s on it since the order was signed. Any other reason is checked when the no-op is signed, and no longer only if it wins.

**Three more rules.** An unsigned order never fails as `policy`. Once faults have ended, a plain order is not passed by lower priorities for over a second. An order and its successors have one effect
between them, and no successor follows a cancellation. One rule was relaxed, as the design asks: a bump may skip its trigger for 60 s, unless the stores know that its block was reorganised away.

**Two more stories.** `TestMarkets` floods a full chain from one tag, with at most one failure, spike or halt. No order may be lost or get a no-op. `TestLastingFaults` breaks one part
for good, in one of 20 ways. After 20 s a stop must fire and new orders must be mined within 3 s and four blocks.

Before the scheduler, the slot's decision and the endpoint core, the new checks failed 9 of 20 markets, and 7 of the first 17 lasting faults on two seeds each.

## Rules that were tried and dropped

| Rule | Why it was dropped |
|---|---|
| A queued order may not be passed by a lower priority once it is 2 s old | When a stuck lane frees, an order's gas limit is tried in one batch and signed in the next, 5 ms later. That failed 14 of 1,500 seeds. Time now counts from the first passing. |
| A slot's whole wait counts as one gap | On 12 s blocks a deep lane that shares blocks with another stood still for five separate blocks. A mined call now restarts the gap's clock. |
| An urgent order is mined within four blocks whenever there are four lanes | Not if a pool holds fewer than a lane's window: the lanes then look stuck, and the flood gets the reserved one. No preset is like that, so such markets get the bound for normal orders. |
| Slow blocks on a chain without empty blocks | A holder can raise its tip only every 24 s there, and missed the 60 s under a hidden tip floor. No preset is like that either, and the seeds do not draw it. |
| The simulated operator resumes without naming a version | A retry cleared a halt in the entry that raised it. The API refuses that. |

## What it found

Each is now held by a scenario, a lasting fault or a unit test, except the three about priorities, which only seeds show.

| Bug | Harm | Found by |
|---|---|---|
| While two endpoints disagreed, a lost request was not asked again, and counted as the honest one's silence. After 10 s the other's false receipts were believed. | An order that ran was reported as reverted | 2 of 4,500 seeds |
| After the first fix, lost requests still counted when they timed out, although the endpoint had answered others since. | The same | 2 of 12 seeds of the first fix's scenario |
| On a chain without empty blocks, an overspent gas budget waited for a block that only a transaction would bring. | Normal and low orders waited for ever | 1 of 300 seeds |
| On such a chain, a call at its own `max_fee` never counted as blocking. A recheck waited for another block. | The lane waited for ever | 11 of 2,000 seeds |
| A wave of urgent orders waited for the one clear lane, and normal ones took the room in the others. | Priority was inverted | 3 of 1,000 markets |
| Low orders passed a normal line whose first order waited for another lane. | The same | 4 of 2,000 seeds |
| A bump right after a resend went back to the endpoint that swallows sends. The sound one was blamed, and then avoided. | Every lane stopped | 8 of 30 lasting faults of that kind |
| An executor that got heads, and no answer to its sends or checks, kept its lanes. | Those lanes stopped | 30 of 30, and 8 of 30 |
| A false pending nonce stopped a lane, which then made no read that would show the lie. | The lane stopped | 2 of 40 |
| A leader that no executor or no signer reached kept leading. | The shard stopped | Every seed |
| A slip in the signers' policy that was mended between two of their reports held orders for a minute. | Orders waited | 4 of 4,000 seeds |
| A lane whose next nonce was taken looked clear, so urgent orders waited for it. | Priority was inverted | 1 of 6,000 seeds |

## Handing over the leadership

Each store now reports a handicap: none, a low disk, or no executor or no signer connected. A leader hands over only to a voter with a lesser one. That replaced a rule that handed over for
a low disk every 10 s, which went on for ever when every disk was low.

It goes by connections, and a silent one takes about 5 s to close. With 2 s of patience, a cut should therefore cost about 7 s. One took 4.5 s in the simulation, whose connections close after 3 s. Missed heartbeats would show it within a second, but so would executors that
are only frozen, and each such pause would cost an election. That was weighed by argument, and not built.

## The two seeds that were left open

Both were traced at 61c641e.

**809574** looked like a slow recovery, and was a rollback that nobody noticed. A partition held up all that one leader said to the only signer. The signer then heard a later leader, and witnessed entry 38.
The stores went back to entry 28. The first leader's messages then arrived, and replaced 38 with 28. After a power cut no witness knew better, and a cancelled order was open again.
A witness now never goes back within one process. What it loads from disk can still be replaced, since that may be torn or of another cluster.

**839365** had a lost no-op in the pool, with a cap of 50 gwei and a tip under the miners' floor. Its replacement's cap only followed its tip, and had reached 28 gwei after a minute.
The earlier guess, that the fence's no-op was at its ceiling, was wrong. A raise now doubles the cap too.

## Seeds that failed later

At 8752039, on new seeds from 200,000, all of 1,200 markets and 2,400 lasting faults passed, and 7 of about 6,000 ordinary seeds failed. Later sweeps added the rest. None ran a key twice or ended an order wrongly.
A seed is of 8752039 unless another commit is named. Those marked * were of sweeps with `-full 1 -slow 0.4`.

| Seed | Cause | Mended |
|---|---|---|
| 205884 | **A false check passed.** One endpoint answered zero to every call, and a call whose gas limit was too low was signed, although its simulation reverts. A plain order's simulation is compared only in a sample, and canaries went only with a sample too. | [Yes](endpoint-core.md#calls) |
| 203032 | A lane read the pending nonce while an outside transaction was mined, and a reorg then removed that. It never read it again, and stayed `reconciling` until its next takeover. | Yes |
| 206048; 400024 at a22d9ef | An order that the policy had refused twice slept a minute, and a slip that is mended between two reports wakes nothing. | Yes: the waits now grow |
| 200087, 205183; 301639 at 026d8f3; 611626 at 2f0be93 | Two nonces of a lane were used without a transaction, one soon after the other. The second was not read until the next look at the accounts. | Yes: each of these seeds passes with that change alone |
| 510653* at 13eb173 | After a reorg, a stop that could not be sent again waited behind a lapsed call, and then had a trial of its own. | [Yes](slot-decision.md#with-12-s-blocks) |
| 510920*, 512370*, 512751* at 13eb173 | The first urgent order had reverted from a lane and waited for another. That ended the urgent line for this lane, so normal orders took its room. | Yes: others now pass it |
| 902335, 910765* near babee8d | On 12 s blocks, miners wanted more than two calls' `max_fee`, and a no-op between them began the second's trial anew. | Yes |
| 910969* near babee8d | After a reorg of 34 blocks, the search for the fork overshot. On its way back an agreed block that differed began it again, for ever. | Yes: none is reported during the search |
| 670601 at 75538b6 | **The leader spun for ever.** That fix for urgent orders sent one from the lane where it had reverted to another, which made it ready again since a third suited it better. | The fix is to let it move only on to better lanes. |
| 661770 at 6aa8f60 | **A call was signed although its simulation reverts at the block that the journal names.** It passed on the block before, the newest that both endpoints were known to have. For the next, only an endpoint that hid reverts answered. | [Yes](agreed-block.md) |
| 675393 at 75538b6 | After a rollback, an adopted order also won the `oco` set of its saved revision, although a later one with the same call had run. The store cannot tell which did. The checker allowed that only for a replayed revision. | The checker |
| 2038 at 892a8bc | The checker took an earlier read that was answered late for the newest, and so called a fresh check stale. | The checker |
| 644966 at b73f3b1 | An operator's adoption from before a second rollback found its key unknown, so the order was saved without a call until it was replayed. The transaction was the key's own. The checker knew of no such order. | The checker |
| Seen in 641706 at b73f3b1 | Two no-ops in a row needed their ceiling, and the calls behind them were then raised to theirs: 50 gwei, where 1 was enough. | Yes: a no-op's tip holds only for no-ops |

### Stalls that are left

A run that misses its limit now goes on for five minutes, and is audited. It fails as `slow` if it then ends, and otherwise as `stuck`. In 39,000 seeds from 305a38a to b73f3b1, none was stuck and 6 were slow.

| Seed | Faults that it takes |
|---|---|
| 202634, 204482; 103317 at 539c267; 400335 at a22d9ef; 504640 at 305a38a | A recovery, and nonces that were used without a transaction. Each such nonce is believed only after 15 readings, and the fence waits for that. Orders that are released afterwards may then wait 25 s for a no-op. |
| 504369 at the same commit | A recovery that took 27 s, and then an order that waited 25 s for its no-op. |
| 530033 at 13eb173 | A wild suggested tip, and bumps that followed it. The scheduler took 15 gwei for the miners' floor, and kept that for its minute. An order with a lower `max_fee` waited as long. [Mended](tips.md#when-a-tip-lapses). |
| 540030* at f7042c2; 641706 at b73f3b1 | On 12 s blocks, no block was reported for 34 s after healing, probably since a lagging node imports its blocks late even then. Next came a hidden tip floor and a lapsed check, and the gap passed 60 s. |
| Market 100186 at 539c267 | A window of hundreds, where the pool kept 16. An urgent order waited 30 blocks behind them. No preset is like that. |

One sweep was stopped early, at 109 GB. A follower's coroutine that was stopped could start another, which kept its whole world in memory. That is mended.

Of 37 safeguards that `sabotage.sh` now removes, a test noticed each. One scenario had stopped reaching its safeguard, and was rewritten. One more removal, of the second fix above, went unnoticed and has a unit test instead.

### A sweep of 100,000 seeds

At bb0228c, 100,200 new seeds ran as six ranges of 16,700, from 2,060,000, 2,080,000, 2,160,000, 2,180,000, 2,260,000 and 2,280,000. Eight failed. None doubled an order, lost an accepted one or ended one wrongly.

| Seed | What happened | Fixed |
|---|---|---|
| 2089984 | Slow: it ended 63 s after healing. It is like 530033. | [Yes](tips.md#when-a-tip-lapses) |
| 2169250, 2272014, 2289688 | Slow: 61 to 64 s. After two or three rollbacks, nonces had been used without a transaction. The fence waited 26 to 36 s for them to be believed, and only then were the held orders signed. | No |
| 2060274 | A chain that had stopped was also paused. A call that the pause held got its no-op after 25 s, although no block had been made. | No |
| 2071951 | On 12 s blocks, after a restore, a rollback and shunned calls, a row of calls that no node took held its lane for over 60 s. | No |
| 2274194 | On a chain without empty blocks, the tip stayed at 31 gwei after a spike, and an order with a lower `max_fee` waited for good. Tips are lowered only by a block, and none came. | [Yes](tips.md#when-a-tip-lapses) |
| 2176387 | After a rollback, no single key was suggested for a lost transaction. A client had replayed an order whose no-op was not final yet. The successor that the recovery then made counted as not replayed. | Yes: the replay is kept as a claim |

An earlier sweep, at 7a76867, never finished two of its six ranges, probably in the loop that bb0228c ended. It found three more. In 1056361 a call was signed although it reverts at the
journaled block, beside a lagging and a lying endpoint, as in 661770, and that [is mended](agreed-block.md). In 1072784 a stop that could not be sent again was the last slot on a chain without empty blocks. 1091725 is like 2060274.

That sweep also ran 10,020 markets, of which 9 failed. In four an urgent order waited 21 to 31 blocks; the one that was read is like market 100186. In four a normal order was signed before an urgent one, and in one a gap lasted 60 s.
All 20,040 lasting faults passed.

**The four inversions were the checker's** (1017490, 1018212, 1034077 and 1067900). It times an urgent order from when it is first passed. In each, a batch that was already out when the order arrived was
journaled 1 to 3 ms after it, and started that clock. Seconds later another lane's batch beat the order's own to the journal. An order whose check has begun now passes none that comes later, and all four pass with that change alone.

**The long waits need a pool that keeps fewer of a sender's transactions than the window.** Such lanes look stuck for a block at a time. Fewer than four then work, so none is kept for urgent orders, and the flood fills the last.
We tried counting a lane that has been stuck for under two blocks. In market 3000204 at 7ad43aa a normal order of a quiet tag then waited the 21 blocks instead, so that was dropped. [Bug 56](bug-56-urgent-orders-wait.md) has the rule that worked. Each preset's window fits its pool.

### Passing over a ticket

An urgent order that had reverted from one lane used to sleep, tied to a better lane, so that others could pass it. Moving it from lane to lane once made the leader spin. Now a lane that is being filled passes over up to 64 tickets
of any priority, and they return to their places before the next priority is served. No ticket stays changed by a lane that declines it, so there is nothing to go round.

### A silence that had ended

In seed 4100223, of a branch near 4bbda83, **an order that ran was reported as reverted.** A follower lost two requests for a block to the honest endpoint, and the third was answered after 6 s. That block had no receipts, so the answer did not end
the silence. The two lost requests timed out at 15 and 18 s, and added 8 s more. At 25 s the same executor followed again, took the honest endpoint for silent, and believed the other's false receipts.

A request that was timed while somebody waited for it now adds nothing when it times out. We also let a repeated request's answer end the silence, which was too narrow. The next sweep drew mostly endpoints' faults, on runs of up to 35 s, as `-endpoints` now does.
In it (3101081 at 7ad43aa) an honest endpoint stumbled now and then on a chain with no receipts of ours. All the time between counted, it became silent, and **a false fork became final.** So a silence now ends when the endpoint gives the block that it had missed.

That sweep of 4,000 seeds had two more failures. In 3102962 the honest endpoint was truly hidden for over 10 s beside a liar, which nothing is promised against. In 3102866 a lapsed call waited for an earlier one of its tag, whose nonce had been
used without a transaction. The leader worked out which calls are behind only for each new block, and the chain made none. It now does so whenever a nonce is taken.

Further seeds of that kind, at b5554f0, found these. Each of the first three passes with its change, and all but the last have a unit test.

| Seed | Cause | Change |
|---|---|---|
| 3144064 | **An order that ran ended as `nonce_taken`.** An executor that followed again took the honest endpoint for silent on blocks, although it answered 3 ms later. This was the third such case, so the rule changed, and not the count. | A silence on blocks lets another endpoint decide alone only within a second of a newly missed request. |
| 3120531 | **An order that ran ended as `reverted`.** The follower was cut off from both endpoints. The honest one reached 10 s of silence first, and the other's vote from before the cut then stood alone. | An endpoint that cannot be reached is never alone, and time in which none answered is nobody's silence. |
| 3112061 | After a rollback, stores served their old state for 80 ms, and refused a revision that had run. They had heard only executors that had been cut off. | [Only a signer's word starts the short wait.](witnesses.md) |
| 3145019 | A check rested on a hidden endpoint's last block, which was older than the final block that held its prerequisite. | [No check rests on a block before the final one.](agreed-block.md) |
| 3121341 | The simulated operator opened the gate with two voters, after a rollback had brought back a damaged disk on one. | The simulation: that is outside the fault model. |

In 3140304, 3141391 and 3141778 an order was signed at the head of a lying endpoint's own fork, which lacked its final prerequisite. The simulation of an order with `after` or `exclusive` now needs two
endpoints, and at one height the head is the block that more endpoints have. Beside one liar and one honest endpoint, an order that reads nothing can still name the liar's block.

Of 48,000 such seeds, 20 failed. Six of the rest had a liar beside an endpoint that was truly hidden, far behind or too slow, which nothing is promised against. Four broke a rule of `after`, and in the one that was read, the checker took a send that an endpoint had sat on for Kestrel's. In 3131495 the checker
gave an adopted order the `oco` set of a revision that had been refused. 3138579 was a gap on 12 s blocks, and was not traced.

In 3042342 at 7ad43aa, with `-full 1 -slow 0.4`, **a fence never ended.** A node had dropped a no-op at its ceiling, called it known, and kept an earlier attempt. The pending nonce counted the slot, so the no-op was never signed anew. Now it is.

At 3cf4f35, 11 of 40,000 more failed. Three were new faults, and pass with their changes.

| Seed | Cause | Change |
|---|---|---|
| 3231430 | **A block became final that was not.** Two honest endpoints' final block stood still, and a third called its head final. Both counted as silent, so the third stood alone. | Two that stand at one block are not silent. |
| 3233149, 3244159 | **A sound call got a no-op 4 to 8 s after it was first sent.** A paused leader had committed it late, and its new holder counted every block of the follower's catching up against it. | A new holder counts only the blocks that its own time could hold. |

Four more, and the ordinary seed 3297339, had a liar while the only other endpoint was hidden from the follower for over 10 s. Orders then end wrongly, as [the guarantees](../docs/guarantees.md) say, and the checker does not excuse it.
In 3246413 and 3249211 a stop whose trigger was false was the last slot on a chain without empty blocks, as in 1072784.

At 6214c4a, 4 of 14,000 failed. One had a hidden endpoint beside a liar, and the others pass with these changes.

| Seed | Cause | Change |
|---|---|---|
| 3445568 | **A false precondition passed beside a sound endpoint.** The liar left one query unanswered. The honest one was asked for that alone, and its reply overtook its reply to the rest. It then counted as having had its say. | A later try also asks for all that its endpoint has yet to second. |
| 3444005 | **An order ended wrongly.** After a reorg to a shorter chain, the honest endpoint was refuted for lacking its former head, which left the liar alone. | A head that an endpoint has taken back is forgotten. |
| 3443109 | **An order ended wrongly.** The time between two failures counted as silence, although that executor had wanted no blocks. | On blocks, a gap of over 3 s between questions does not count. |

Every sweep of this kind has found something, so more of it is worth running.

An ordinary seed, 3007014 at 7ad43aa, had **a gap that nothing filled.** Its holder saw each head 5 ms after the store had told it of that block. So it judged every block while it was behind, and counted none. A head that is one block behind now counts.

### The sweeps after those changes

Each ran on machines of 8 cores, with seeds that no earlier one had used.

| Commit | Kind | Seeds | Failed |
|---|---|---|---|
| 6214c4a | Ordinary, from 3,420,000 | 20,000 | 4 were slow, by up to 13 s. Three had a rollback and nonces that were used without a transaction. |
| 6214c4a | Markets, from 3,460,000 | 8,000 | 2 had a pool smaller than the window. In 3465435 and 3465903 a normal order was signed before an urgent one. |
| 26f1ee4 | Ordinary, from 3,520,000 and 3,540,000 | 32,000 | 3555172 was slow, for the same cause. |
| 26f1ee4 | Markets, from 3,560,000 | 6,000 | 2 had a pool smaller than the window. |
| 26f1ee4 | Lasting faults | 4,000 | None |
| 3d4d282 | Ordinary, from 3,620,000 | 14,000 | None |
| 3d4d282 | `-endpoints`, from 3,640,000 and 3,660,000 | 20,000 | 2 had a liar beside a hidden endpoint. In 3641729 an orphan became final on 12 s blocks, while one endpoint was wrong and the other 36 s behind. It was not traced further. |

In 3465903 the end of an urgent wave seems to have waited for the one clear lane, while normal orders took another. No market had shown that in 41,000 before, and the change that brought it was not found.

With `-full 1 -slow 0.4`, 7 of 6,000 failed at 3cf4f35: two gaps, two early no-ops, two inversions and one rule of `after`. That kind was not run again.

### 100,000 seeds at bbe1ebb

Four ranges of 25,000 began at 9,300,000, 9,400,000, 9,500,000 and 9,600,000. **None gave a wrong answer or stalled for good.** Seven recoveries after a rollback passed their 60 s, and took 61 to 128 s:
9305905, 9400855, 9416072, 9424164, 9600640, 9602679 and 9604247. They were not traced.

All 10,000 lasting faults passed. In 2 of 5,000 markets (9350362 and 9351234) an order was signed at once, and then waited 22 and 29 blocks in a lane with a window of 256. That looks like market 100186.

## What still waits

- On a chain that may be idle and has two endpoints, one whose head is stuck holds up triggers and finality until it mends or is removed. The other's blocks may be false, so that is by design. The
  lasting fault gives such a chain a third endpoint.
- A lie that no canary shows is not among the lasting faults. With two endpoints, whatever they disagree on waits.
- Seeds have one shard, at most four keys, no rate limits, and orders that all use the same gas.
