# The soak

[The last independent check](independent-check.md#the-check-of-parts-that-are-wrong) ran at 60 orders a second with no partitions, and was not
committed. It missed a leader that executors could not reach. `kestrel soak` (`internal/lab/soak`) replaces it, at the brief's rate. A model that had written
none of Kestrel wrote its judge from the documents, and read product code only to trace failures.

## A run

Five stores, three signers and six executors share 16 keys. Nine tenths of 3,000 orders a second go to the chains 9001 and 9002. The rest, of 300,000 gas each, go to a
model of Base that is cut to 200 a second, and that other users bid for. Most of those are one account's flood.

1. The cluster starts on the released binary, and is upgraded one node at a time under load. It then gets a price source, and a webhook for every end.
2. One part at a time is wrong: a node is killed, paused, skewed or cut from some or all others in one or both directions; an endpoint is slow, poor or lies; the source or the
   webhook's receiver refuses or hangs; or every policy forbids the full chain's call. One fault in eight lasts up to a twentieth of the run. Meanwhile each chain has its own reorgs, halts, lost sends, fee spikes,
   shunned calls and markets, and prices fire the stops in wicks and cascades.
3. A third of the way through, the backup dies, and 8 s later every store. The restore and the recovery follow the documents, and take no risky flag. The load rests during the recovery.
4. The faults go on. When the load ends, Base's other users leave and every stop is fired. Every order must then [end in time](#when-a-run-ends).

## Promises and rules

| Promise | Rules of the judge |
|---|---|
| A key has at most one effect, with all its successors | `double_effect`, `second_nonce`, `oco_broken`, `wrong_rearm` |
| An accepted order is never lost, and ends once | `lost`, `never_ended`, `end_changed` |
| Its end is true, and final | `confirmed_without_effect`, `failed_with_effect`, `untrue_reason`, `ended_before_final` |
| "It will never execute", and "nothing was saved" | `ran_after_cancel`, `refused_yet_saved` |
| One call for a nonce, journaled with its kind before it is sent | `two_calls`, `wrong_call`, `not_journaled`, `wrong_journal` |
| Checked just before signing, and in its time | `false_check`, `stale_check`, `outside_its_time` |
| A gap is filled within 60 s | `long_gap` |
| No order is destroyed for price | `untrue_reason`: no order has a `max_fee`, so `fee_limit` is never true, and `unincludable` needs a cause |
| Urgent orders pass a backlog | `urgent_passed` |
| A policy holds orders, and does not end them | `against_policy`, `untrue_reason`, `never_ended` |
| An order with `after` follows its prerequisite's success | `out_of_turn`, `false_check`, and `untrue_reason` for `dependency_failed` |
| `append` signs fresh bytes from the source, which never change | `stale_price`, `wrong_call`, `two_calls`. The source gives each answer a price of its own, so a call shows when it was fetched. |
| A webhook brings each end, signed, or says after a recovery that events are lost | `no_webhook`, `webhooks_lost`. The receiver drops repeated IDs, and its ends are held to all the rules above. |
| One wrong part costs time, and no answer | All of the above, with no excuse for any fault. `standstill`: a chain with room may not wait 30 s. |
| A recovery doubles no key, and runs no cancelled order | The same rules, which also hold the ends that were heard before the restore |

The judge's test plants 60 violations, and each must break its own rule alone. A build without the turns of `oco` sets broke `oco_broken` 194 times in one minute at 300 orders a second.

The audit runs too, on the orders made after the recovery, since it knows of no lost history. Only it judges revisions, `exclusive`, `max_fee`, missed triggers and
the order of replies. Neither covers several shards, wiped or rolled-back single disks, 12 s blocks or executor pools; the fault scenarios do. Nor do they cover a trigger with `append`,
or the order of one key's webhooks, which have tests on running clusters. The judge takes the time and the block of each check
from the journal, and holds them against the chain's blocks and the transaction's arrival.

## First runs

All shared their machine, so their waits say little. Each had the upgrade and the restore.

| Seed | Minutes | Orders | Faults | Judge | Audit |
|---|---|---|---|---|---|
| 1 | 3 | 411,826 | 60 | Passed | It took the fence and the lost history for violations. It is now told when the recovery ended. |
| 2 | 5 | 785,094 | 119 | **7 findings,** below | Passed |
| 3 | 8 | 1,349,998 | 170 | Passed | Not finished: another program took all the machine's memory |

The first run did not reach two of its cases. Base had room for the whole flood, which waited 1.6 s, and no stop was rearmed. So the chain was cut, and
a reorg now undoes some cascades under a false precondition. The flood then waited 26 s at the median and urgent orders 1.6 s, and 11,657 stops were rearmed.

The seven findings were the judge's. The same record passes with the two rules mended.

- **Six no-ops reached the chain 20 s before the journal's date for them.** The lost history had sent them. Signing is deterministic, so the restored stores journaled the same
  bytes again. That is now allowed for a no-op that first arrived in the lost time, and for no call.
- **A stop failed as `unincludable` on a lane that no miner shunned.** A reorg undid its call and made its precondition false for 6 s. An earlier call of its tag was stuck on
  another lane, so the failed check did not count, and the stop blocked its own lane for 25 s. Its second successor ran. The reason is true, but no page named that cause, and now
  [one does](../docs/guarantees.md#the-60-seconds). So **one stuck lane can hold up a second through a tag.** The judge allows it only if the chain shows such an earlier call.

## Runs for version 4

Each had the upgrade and the restore, and shared its machine. The first was made before the load had `after`, `append` and webhooks.

| Commit | Seed | Minutes | Orders/s | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|---|
| a373af6 | 11 | 6 | 3,000 | 935,038 | 114 | 25.2 s | Passed | Passed |
| 18f77be | 12 | 5 | 1,500 | 397,790 | 106 | 25.4 s | Passed | Passed |
| 5d65c3a | 13 | 6 | 3,000 | 830,228 | 125 | 25.5 s | Passed | Passed |

In the first two, urgent orders waited 53 s and 40 s at the median, which was longer than the flood did. Base's blocks show why. A market with a spike held the base fee
at or over the 20 gwei ceiling for about half of each run. Urgent orders waited that out, while the flood's were refused, cancelled or expired, and so are not in its median.
Such a spike leaves a short run little time on a full chain.

Two runs of `gap-promise` on the Ethereum model failed, both by the scenario's own fault, and neither had a gap over 48 s. At its own rate of 30 orders a second, the
queue never drains, since two keys land under 3 a second there. At `--rate 1`, it started its 60 s while a sound nonce was still ahead of the held one, which is mended.

## The full check of version 4

**All three runs failed the judge.** The sections after this one say what became of each finding. In none did a key have two effects, was an order lost, or did a nonce
carry two calls, and every end agreed with the chain about whether the order ran. The two long runs overlapped on one machine.

| Commit | Seed | Minutes | Orders/s | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|---|
| 7d1b696 | 1586682959 | 30 | 3,000 | 5,319,640 | 456 | 42.0 s | **`out_of_turn` 13, `untrue_reason` 13** | Passed |
| bb0228c | 4015034901 | 20 | 1,500, on 8 cores | | | | **`out_of_turn` 7** | Passed |
| bb0228c | 4128653360 | 30 | 3,000 | 5,312,888 | 409 | 25.5 s | **`out_of_turn` 10, `untrue_reason` 14, `never_ended` 11,932, `not_journaled` 5,925** | Stopped before it ended |

**An order with `after` ran, although its prerequisite failed.** In the first run, that was 13 of the 89,327 that ran. Five were traced, and had one cause. The order was signed on a block that held
its prerequisite. A reorg removed that block and made the prerequisite's precondition false. Kestrel signed a no-op for each within half a second, but only the prerequisite's was mined.

- On 9002, a sequencer, the order's call was waiting behind the gap. The prerequisite's no-op released it, and nothing can replace a transaction there.
- On 9001, one no-op arrived 64 ms after the prerequisite's, and 16 ms before the block. Another was mined, and a second reorg put the call in its place.

The later no-op [now goes first](after.md#when-a-reorg-undoes-the-prerequisite). Only waiting for the prerequisite's finality rules out the second reorg.

**In the first run, 13 sound orders on Base failed as `unincludable`, for price.** The eight examples were signed and ended together, and two were traced. The base fee was 19.3 gwei, so their cap was the ceiling of 20, with no room for a bump.
It then fell to 8 gwei while blocks filled and Kestrel's tip rose from 0.5 to 10. Nodes refused the reissue as underpriced, later calls passed them, and they got no-ops.
Those came 34 s after signing, but only 20 s after the last block that was over the ceiling, where the count of 25 s should start again. Their lanes had moved 3 s earlier, and a new holder
reads the count from the journal, which does not know of such blocks. Without that they would have been given up about 10 s later. Signing nothing until the cap leaves room for one bump would avoid the loss.

**In the last run, 14 orders with `append` failed as `simulation_reverted`, which the judge wrongly took for untrue.** All eight examples were signed just after a reorg of 9001, and got a
no-op 6 to 13 s later, when their price was too old, as documented. The judge knows only calls that reached the chain, and these never did. [Why they were not sent](#calls-that-were-never-sent) is below.

**The last run also ended before Base had drained.** Its base fee was over the ceiling for most of the last minutes, and two more after the load. Kestrel then filled every block for
three and a half minutes, and the soak waits only three. So it took orders that were still open for `never_ended`, and transactions whose journal it had not yet read for `not_journaled`.
Every example is of that chain, and each such transaction arrived in the last half minute. The one order that was read again had confirmed. The rest were not checked.

## When a run ends

Stops pile up on Base while its fee is high, and all fire at the end. That backlog can take longer than any fixed wait.

| Option | Why not |
|---|---|
| A longer fixed wait | It would also let a standstill last that long. |
| Wait while the count of open orders falls | One order a minute would pass, and the count is Kestrel's own word. |
| Give Base more room at the end | It would drop the run's largest cascade. |
| **Three minutes, plus what Base's blocks excuse** | Chosen |

A block excuses its whole time if its base fee is past the ceiling. Otherwise it excuses the part of its gas target that was used, since Kestrel may always use the target once the other users have left.
The other two chains get three minutes and no excuse. An order that is open at its last reading breaks `never_ended`, even if it ends a moment later. The other users now leave as the load ends.
Before, a shunned sender's fault waited for up to two minutes first, on a chain that a spike had closed.

The journals' last reading now takes open slots too, and an error in it is a finding. Every transaction that a chain had received when it began must be among them. That is stricter than before, when no-ops after the load were left out.

A run of 3.2 million orders on 8 cores had the judge's verdict within 4 minutes of the load's end, and the audit's within 8. Over 5 of those went on reading every journal and every unsigned order again.
A listing of failed orders might be quicker than reading each, and was not tried. Three quarters of the disk is the five stores' own.

## Calls that were never sent

The judge knew only calls that reached a chain. It now takes the others from the journals, and holds them to every rule about signatures and nonces.

An `append` call that was never sent was reproduced with more stops, and a reorg every few seconds: 2 in a run of four minutes at 1,500 orders a second.

| Time | The lane |
|---|---|
| 0 s | A reorg removes the block that fired a cascade of stops. Their calls are open again. |
| 0.9 s | The `append` call is signed behind them, before the holder knows of the reorg. |
| 3 s | The price is back over the trigger. The first stop that is left may not be sent, and has 25 s for its trigger to hold again. A lane sends nothing behind such a call. |
| 6.4 s | The `append` call's price is too old, and it gets a no-op. |
| 23.6 s | The trigger holds, and the lane goes on. |

So no send was missed: the call could not have been mined, and would have reverted if it had been sent. It is what the 25 s cost, and `rearm` covers it. The first 14 were not traced themselves, since their record was not kept.
The judge excuses such a call only if the nonce before it was still unused when its price grew old, or a fault blocked the chain.

Three other excuses were wider than the documents, and are narrowed:

- A shunned sender excused any call of its lane. It now excuses the two that miners ignore, and those behind them only after 48 s.
- A policy excused a no-op at once, and now only after the call has blocked its lane.
- `standstill` left Base out.

## Runs with the mended judge

Each had 8 cores, the upgrade and the restore.

| Product at | Seed | Minutes | Orders/s | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|---|
| d00ecea | 897236881 | 30 | 1,800 | 3,182,198 | 410 | 25.6 s | Passed | Passed |
| d00ecea | 3430779498 | 12 | 1,800 | 1,245,984 | 208 | 25.7 s | Passed | Passed |
| b5c6dd6 | 4287748713 | 12 | 1,800 | 1,243,206 | 198 | 38.1 s | Passed | **`untrue_reason` 1** |
| 8ced185 | 4237681306 | 7 | 1,500 | 587,066 | 154 | 25.6 s | Passed | Passed |
| 6f11782 | 108222005 | 5 | 1,500 | 399,608 | 100 | 25.6 s | Passed | Passed |

The finding was the audit's. Two shunned calls blocked a lane for 12 s and 14 s in turn, and it wanted 20 s of one nonce. It now adds them up, as the 25 s do, and that record passes.
No run needed more than 63 s to end, so the excuse for a long drain has been tested only in a table.

## The full check at bbe1ebb

Seed 39814932 ran for 30 minutes at 3,000 orders a second, beside the project's other checks: 5,324,096 orders and 437 faults, with the upgrade and the restore. The longest gap was 52 s.
Base needed 8 minutes to drain, and its blocks excused all but 20 s of that. Of 90,223 orders that ran after another, one ran out of turn by the miners' choice, and said so.

**The judge first failed it, with 48 `untrue_reason`, and the judge was wrong.** All 48 were stops of one lane. Their no-ops were signed 6 s into the upgrade, by an executor that ran version 3
for another 43 s. There a trigger that turns false cancels a signed stop. The judge now allows that until the upgrade ends, and the same record passes.

A second reader confirmed the cause, and found the new excuse too wide: it covers upgraded executors too, for the minute that the upgrade takes. The record does not say who held a lane, so that is left.
The audit passed.

## Version 5, at 7da51b63

Seed 435273205 ran for 30 minutes at 3,000 orders a second, from a40bbd0 through the upgrade and a restore: 5,303,458 orders and 450 faults. It was the first such run of this version, and neither judge was changed for it.
**Both passed.** The nodes had 16 cores, which they shared with other work.

The longest gap that the judge counted was 53 s, and the longest that an order waited unsigned with nothing to hold it back 49 s. Both limits are 60 s, so there was little to spare. The orders took 2 min 18 s to end, of which the full chain excused 1 min 34 s.
Judging took 22 minutes and the audit five more, on a busy machine.

## Version 5, at 359bf631

Seed 1454210562 ran the same way: 5,291,658 orders and 454 faults. Its judges were those of that commit, which had been tightened since the run above. **Both passed.** The nodes had 16 cores of their own, on a busy machine.

The longest gap that the judge counted was 30 s, and the longest wait unsigned 25 s. The audit counted a gap of 32 s outside blocking faults. Its stalest check was 307 ms out of date.
An order of the flood waited 1 min 59 s by the audit's count, which does not allow for a full chain.

## Version 5, at c2377487

Seed 3118562282 ran the same way: 5,274,314 orders and 429 faults. It was the first run under the audit's stricter rules for the 60 s and for fresh checks. **Both judges passed.**

The longest gap that the judge counted was 28 s, and the longest wait unsigned 12 s. The audit counted a gap of 30 s, and its stalest check was 249 ms out of date.

## Version 5, at c6257408

Seed 2685829775 ran the same way: 5,279,370 orders and 441 faults. Its judge had been tightened before the run, to ask for a full chain's whole gas budget. **The judge failed it,** with 956 `left_waiting` and one `standstill`, all on Base's model.
Both came while the base fee lay just under the ceiling, which is [bug 142](bug-142-just-under-the-ceiling.md). The standstill's rule had not changed. No judge was changed afterwards, and the run was not repeated.

No other rule broke, so no key had two effects, no order was lost and every end was true. The audit passed. The longest gap that the judge counted was 47 s, and the audit's was 40 s outside blocking faults.

A run at 643c5a92 had been stopped by hand after six minutes, so that this one could include a later fix. Three small changes came after this one, and have had no soak: one to matches in a recovery, one to the token file, and the undoing of [an attempt at bug 132](bug-132-no-ops-in-turn.md).

## Version 8's features

Nine orders in ten now give no gas limit, since one had hidden a cost of 3.6 times in the benchmarks. Three things are new from version 8 on. A seed therefore draws other orders than it did.

| What | Its load | What the judge requires, from the chain |
|---|---|---|
| Enforced conditions | 2.5% sell with a limit that the gate crosses | None is signed or bumped on a block where it is false, and no carrier holds it. |
| Blocked stops | 2.5% have fired, and revert until the wave falls | None is signed while it reverts, fails unsigned, or waits 60 s once it can run. |
| A watch on each roomy chain | A trader's call or a price in every block, which reorgs forget. With `--mixed`, one is plain. | It replays the venue. No stop is signed on a block that would refuse it, is called after its trade, or stays executable. |

Each rule has a planted violation in `watches_test.go`.

**The first run** was `--mixed --rate 600` for four minutes on four cores, with seed 1: 119,886 orders, 97 faults and 751 watched stops traded. The audit was clean. The judge found 92 double effects, and was wrong.
It counted every mined call as an effect, which had been true while no call reverted on chain and went again. A member that reverts behind others is tried again at the head, as the manual says.
The judge now passes over such a revert, but only behind another member, and only at prices at which the exchange does refuse that call. It then passed the same record, with 104 of them.

Two more runs of that size then passed both judges at the first try: from 713c57ee through the upgrade, with seed 2 and 123,400 orders, and with `--guard`, seed 3 and 123,540. No watched stop waited over 7 s in the three.
All are a seventh of a soak's length at a fifth of its rate.

**A lost carrier.** A `--guard` soak with seed 41405294 had 388,832 orders, 137 faults and a clean audit. Its judge found one untrue `delayed`. That try had been given up 0.9 s before the stores were lost, and its carrier was never sent.
So neither the chain nor a journal showed a carrier, and the judge held the try to the rules for plain ones. The record now keeps whether the client was shown the try in a carrier, or as still open, which only a carried one can be.
A lost plain try with no call still fails. That run's record lacks the field, so it could not be judged again.

## Suspensions, and the move between guards

An operator now suspends the next hundred or thousand traders, or a watch's venue, about half of the time and whatever else is wrong. One suspension lasts through the restore. With `--released` and guards, the hosts move to new guards one at a time.
No covered order may get a nonce between the reply that sets a suspension and the request that lifts it. A lift that cancels must leave no plain order that was accepted meanwhile. Two tries on different guards share no ticket. `suspended_test.go` plants each violation.

My first prefixes were fixed, and the run had **no order under any of its eleven suspensions**: traders take turns, so a fixed prefix is idle nearly always. Only the judge's count of such orders showed it. That run, of six minutes, also failed: the judge took the guards' deployments for transactions that were not journaled.

| Code | Seed | Kind | Minutes | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|---|
| f51414c4 | 12 | `--mixed`, from 713c57ee, on shared cores | 10 | 113,896 | 194 | 54 s | Passes, with 6,634 orders suspended | Passes |
| 33fb05fd | 86668908 | `--guard`, quotas | 30 | 346,110 | 458 | 50 s | **`false_check` 8** | Passes |
| 33fb05fd | 351104412 | Plain, quotas, from 713c57ee | 30 | 347,836 | 456 | 51 s | **Fails: it never drained** | **Fails** |
| ca5787f1 | 351104412 | The same at half the rate | 30 | 172,094 | 455 | 50 s | **`left_waiting` 2,364** | Passes |
| a6ffbef6 | 351104412 | The same at the whole rate, with `--gas-limits` | 30 | 348,090 | 447 | 50 s | **`left_waiting` 47,209** | Passes |
| cd15f8e0 | 2290417731 | `--guard`, quotas, from 713c57ee | 15 | 168,114 | 247 | 31 s | **`never_ended` 16, `long_gap` 3** | **The same 16** |

**The eight were the judge's.** Each was a bump of a carrier with an enforced member whose condition was false, and which had already traded through another carrier. The guard skips such a member, so [it stops no bump](enforced-conditions.md#fee-bumps).
The audit had that rule from the start. The judge now has it too, only for a bump, and only if the order had succeeded by the checked block with that same ticket. It passes the same record.

**The plain soak was overloaded, by arithmetic.** Version 7 passed it with gas limits. Without them an order takes [about 15 calls](plain-overhead.md), so 90 a second on a chain need 1,350, where three sound providers give 1,150.
So 93,600 orders were refused, and as many were still queued at the end. The other findings that I read follow from judging a cluster that was still at work. No order had two effects, or an end that the chain contradicts.
Stops that a watch kept waited over two minutes behind that backlog.

**I then changed its load twice, and it failed both times.** At half the rate, the chain whose quotas are learnt signed 45 to 60 orders a second when sound, for 48 offered. Each fault's backlog therefore lasted, and the longest wait was 84 s.
With gas limits, as version 7 had, it signed about 78 for 90, and orders waited up to 185 s. The chain whose quotas are stated kept up, with 58 s at worst.
Version 7 passed that judge, but without the watch, the blocked stops and the suspensions. **Whether their calls or a poorer learning of quotas make the difference was not traced** until [bug 770](bug-770-where-a-quota-went.md). The machine was busy, though the soaks had four cores of their own until CI began beside the last two.

**The last run found [bug 750](bug-750-a-suspension-comes-back.md),** which held all the orders that its examples name. Its three gaps were the new guards' own deployments, whose sender's first nonce is in the genesis. The judge now leaves that sender out when it reads the chain.

## A question for a borrowed machine

Version 8 had never had a soak at 3,000 orders a second, which takes nine cores and 25 GB for 35 minutes. Our own machine has neither to spare. Does it keep every promise at that size, from 713c57ee?
And do `H1` and `H2` still hold with more than 10 million keys? One borrowed machine answers both.

## Before version 8's freeze

| Code | Seed | Kind | Cores | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|---|
| 839281d1 | 86668908 | `--guard`, quotas | 4 | 347,048 | 470 | 51 s | Passes | Passes |
| 839281d1 | 1109 | `--mixed`, 300 a second | 4 | 515,954 | 414 | 53 s | **`untrue_reason` 1** | Passes |
| 839281d1 | 2685829775 | 3,000 a second, from 713c57ee | 14, borrowed | 5,297,754 | 408 | 51 s | **`untrue_reason` 2** | Passes |

**The one was the judge's.** A plain blocked stop was signed while its call passed, and stood behind three calls that got no-ops. By then it reverted, but for one block 5.6 s before its own no-op. That came at 26 s, by the clock, and the try ended as `delayed`.
The manual gives that reason to a call that was not sent for want of a check that passed. A stop's check must fail for 5 s before the failure becomes the reason, which the manual did not say, and now does.
The judge knew such a try only behind an earlier call of its tag. It now also allows it for a stop that has had its 25 s, and whose check fails at the no-op but passed within 7 s. Three planted violations hold each of those conditions, and the same record passes.
So does the large one's, whose two were one trader's pair on one chain. I traced one. It was the same case, with 6.0 s.

A second reader objected that this never asks why the call was not mined before. So the call must now also have had at most 2 s as its lane's first with a check that passed.
Both records were deleted by then. By their traces, one call had a single block of that, and the other none.

The large run's restore took 160 s for about two million orders, and the load was refused meanwhile. A first start of it was stopped by hand after three minutes: the borrowed machine gave outgoing connections the ports that a local cluster listens on.

A six-minute soak at 230063d3 passed both judges: `--mixed` from 713c57ee, with seed 1429422320, 60,358 orders and 97 faults.

## The soaks of version 8's frozen code

**Three of the six failed.** Each ran once at a4b84120, for 30 minutes on cores of its own. None lost or doubled an order. Every finding is of the reason for a try, and not for an order's end.

| Seed | Kind | Cores | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|
| 2685829775 | 3,000 a second, from 713c57ee | 18, borrowed | 5,290,112 | 409 | 50 s | **`untrue_reason` 4** | Passes |
| 351104412 | Quotas and gas limits, from 713c57ee | 4 | 348,588 | 460 | 50 s | **`untrue_reason` 1** | Passes |
| 3727483896 | The same | 6, borrowed | 346,270 | 423 | 50 s | Passes | **`untrue_reason` 11** |
| 1109 | `--mixed`, 300 a second | 4 | 522,050 | 426 | 50 s | Passes | Passes |
| 86668908 | `--guard`, quotas | 4 | 349,362 | 463 | 51 s | Passes | Passes |
| 1938062054, a new one | `--mixed`, from 713c57ee | 4 | 344,448 | 385 | 50 s | Passes | Passes |

Both plain soaks behind quotas gave gas limits, as version 7's did. Their longest waits unsigned were 26 and 49 s, where that load had 185 s before. **Without gas limits the soak was not run again, and its failure stands** as [bug 772](bug-772-plain-orders-outrun-three-quotas.md).
The large run's restore and recovery took 210 s. Almost a tenth of its orders were never saved, which is about the load of that time.

All sixteen findings are [bug 778](bug-778-disputed-noops-of-stops.md), which has their traces. The judges of these runs already had the rule that was widened before the freeze, above.

[The judge's old doubts around a restore](bug-479-early-noop-after-a-passing-failure.md#a-second-soak-with-a-log-of-each-early-no-op) came in none of these nine long runs, two of them at full size. They were never traced.
One change to the product, d9b80222, came after the frozen code and has had no soak.

## The soaks of version 9

**All six pass, and the plain one without gas limits fails.** Each ran for 30 minutes on cores of its own, with the seed and load that version 8 had. The large one had 18 cores, and the others four. Builds and simulations shared those cores, mostly at a lower priority. Those that upgrade began on 70a418de.

| Seed | Flags | Code | Orders | Faults | Longest gap | Judge | Audit |
|---|---|---|---|---|---|---|---|
| 2685829775 | `--released` | 684697fb | 5,306,596 | 401 | 50 s | Passes | Passes |
| 351104412 | `--quota 10000 --rate 200 --gas-limits --released` | 97159673 | 345,210 | 451 | 50 s | Passes | Passes |
| | | 6107094f | 348,284 | 456 | 51 s | Passes | Passes |
| 3727483896 | The same | 97159673 | 348,544 | 420 | 50 s | Passes | Passes |
| | | 6107094f | 346,914 | 432 | 54 s | Passes | Passes |
| 1109 | `--mixed --rate 300` | 97159673 | 526,940 | 432 | 58 s | **`untrue_reason` 1** | Passes |
| | | 6107094f | 528,972 | 435 | **59.8 s** | Passes | Passes |
| 86668908 | `--guard --quota 10000 --rate 200` | 97159673 | 346,540 | 457 | 50 s | Passes | Passes |
| | | 6107094f | 347,468 | 458 | 50 s | Passes | Passes |
| 1938062054 | `--mixed --rate 200 --released` | 97159673 | 350,198 | 391 | 50 s | Passes | Passes |
| | | 6107094f | 353,126 | 395 | 50 s | Passes | Passes |
| 351104412 | `--quota 10000 --rate 200 --released` | 6107094f | 346,116 | 446 | 50 s | **Fails: it never drained** | **Fails** |

The first three seeds are those of [bug 778](bug-778-disputed-noops-of-stops.md). The runs at 6107094f had [the tightened judges](judges-read-for-version-9.md), [one widened rule](bug-1111-shunned-after-its-signature.md), and chained and appended orders during the upgrade.
The large run came before most fixes of the older bugs, and was not repeated. Only [bug 1017's fix](bug-1017-a-step-goes-again-after-a-lift.md) changed the product after 6107094f.

**The untrue reason is [bug 1007](bug-1007-a-turn-that-ends-before-its-verdict.md).** That run's chain logs were deleted by mistake before it was traced, so it cannot be judged again. The trace rests on the nodes' logs and the backup. A soak runs in real time, so the second run's pass does not show that it met the same case.
Both runs of that seed came within 2 s of the 60. Those gaps were not traced.

**Without gas limits it is [bug 772](bug-772-plain-orders-outrun-three-quotas.md).** Orders waited up to nine minutes unsigned, a tenth were never saved, and 33,767 were still open at the end. No key had two effects.
The judge also counts 1,207 `false_check`, and the audit 2,496 against `one_call_per_nonce`. By their examples, both come from judging a cluster that was still at work. The judge forgets a watched stop once it has waited too long, and then objects to its signature. The audit had read the journals before those calls were signed. The rest were not checked one by one.
