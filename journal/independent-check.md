# The independent check

## Problem

The audit, the fault runs and the simulation were written beside the product, and could share its blind spots. So the promises
of the README and docs/ were checked once more from outside, by a model that had written none of them.

## Method

A throwaway recorder, with none of the project's code, drove `kestrel dev` over plain HTTP and JSON-RPC. It is not kept in the tree.

- **Its own proxies on every link** made the partitions, and recorded every transaction and precondition read that an executor
  sent. So a call that was never mined still counted against its nonce, and a check's age was measured outside Kestrel.
- **Orders of 15 kinds:** repeated and rival submissions, cancellations, revisions, `exclusive` and `oco` pairs, triggers on a moving
  price, short expiries and reverts.
- **Faults:** kill, stop, pause, cuts both ways and one way, wiped and rolled-back disks, a total restart with *f* damaged disks,
  a holder paused for 30 s, and the chains' faults. Five windows had no quorum, no signer, or an unreachable, lagging or halted chain.
- **The judge** was the chains' receipts and logs. Preconditions were run again at each attempt's block, by hash.

## Results

One 32-core machine, which other work kept at a load of 20 to 100.

| Commit | Cluster | Orders | Faults | Violations | Slowest filling of gaps after healing |
|---|---|---|---|---|---|
| 25b7f9f | 5 stores | 20,562 | 194 | 0 | 3.4 s |
| 25b7f9f | 2 shards of 3 | 12,355 | 177 | 0 | 3.8 s |
| 72903a4 | 5 stores | 22,362 | 241 | 0 | 3.8 s |
| 72903a4 | 2 shards of 3 | 13,475 | 181 | 0 | 3.0 s |
| 90041e9 | 5 stores | 22,140 | 196 | 0 | 3.9 s |
| 90041e9 | 2 shards of 3 | 13,527 | 232 | **3** | 3.7 s |

After the fix for those three, both runs and the 393 interface checks were repeated at d3c5223. There was no violation, the oldest check
was 491 ms, and the slowest gap was filled 4.1 s after healing.

The three were one batch, journaled 555 ms after its preconditions were read, as the signers woke from a pause. The checker allows
550 ms for a `max_check_age` of 500. The likely cause is that the leader tests the age on admission, and the write then waits for the
entry in flight. The conditions were true. In the other runs the oldest check was 503 ms.

To show that the checker can fail, it was given a build without five safeguards. It reported doubled effects, false
preconditions and wrong confirmations.

A second script made 393 checks of the commands, `cluster.json` and the API. A third stepped over each edge of the fault model,
and [the guarantees](../docs/guarantees.md#the-fault-model) say what it saw. Lying endpoints and starved CPUs were not run again.

## The second pass

Another reader listed the promises again, and added what the recorder lacked. All ran on 15 shared cores, at a load of 35 to 120.

| Promise | Check | Shown to fail by |
|---|---|---|
| The README's five; states, reasons, cancellation, revisions, `oco`, `exclusive`, events | The recorder, which now also repeats old keys, adds unreadable triggers, and compares `accepted_at` with the request | Above; 3bfb1bf for the dates |
| Calls, fields, statuses, scopes, commands | The 393 checks | Not tried |
| A key is used for ever | 167,000 keys, repeated 790,000 times through kills, pauses, old and empty disks, and on leaders restored from a snapshot | Rolling back every disk |
| A refusal saves nothing | 540,000 orders sent once each under faults, of which 338,000 were refused: a full store, a busy leader, a full executor | Secretly resending one |
| 10,000 trigger calls or 4 MiB; a full store and revisions | At each limit; the count also after a wiped leader and a total restart | be0aff2, for 4 MiB and revisions |
| Unreadable and slow triggers rest, say why, and let the others fire | A proxy that delays marked calls | be0aff2 |
| A slow order lets its batch go; a failing stop is checked every 5 s | The same. Its 200 mates were signed in 2 to 4.4 s. | be0aff2 |
| A no-op at its ceiling that a node calls "already known" | `drop_known`, ended without `sim_heal`. The gap was filled in 10 to 11 s. | be0aff2, which signed no no-op |
| New, retired and restored keys, and their journals | The guide's steps, under load | be0aff2, 3bfb1bf |
| An executor's limits; 503 for a hash while a chain is down; token files | At each limit | be0aff2, for the first two |

Not checked from outside: the clients, the web page, alerts, TLS roles, real chains, receipts by hash, lengthened timeouts,
full disks, the filter at millions of keys, and the speed figures.

| Commit | Orders in the recorder's runs | Faults | Result |
|---|---|---|---|
| 3bfb1bf | 35,290 | 415 | The three findings below |
| 2c18add, the same seed | 35,769 | 425 | Everything passed. The oldest check was 453 ms, and the slowest gap took 3.7 s. |
| 2c18add, a new seed | 67,223 | 445 | **Failed:** both signers got SIGHUP while paused, as the shell that had started the run exited, and stayed down for six minutes. Nothing else was violated. |
| f6607b5, that seed, five stores only, under `setsid` | 22,875 | 223 | Passed. The oldest check was 498 ms, and the slowest gap took 5.3 s. |
| 98d093b, seed 67992 | 35,231 | 420 | **Failed** one step of the key check, [below](#a-store-that-never-led), and was not run again. No promise was violated. The oldest check was 499 ms, and the slowest gap took 4.1 s. |

| Finding | Outcome |
|---|---|
| Moving a retired key's balance, as the guide says to, halted its lane. A second key halted the chain. | Fixed in 2c18add |
| 32 attempts were dated before their checks, and 30 orders up to 29 ms before they were sent. The leader read its clock before its inbox. | Fixed in 131e861 |
| Stops that shared a request with a slow trigger were signed 2 to 4 s late, though the docs said that it held up no other. | Documented |

One new check was wrong. It counted a large body as held once it was written, though a refused one's tail fits in the socket.
It now counts the unanswered ones, and allows 12 where it allowed 13.

### A store that never led

The key check restores a store from an old disk, and stops each leader in turn, up to 30 times, until that store leads. At 98d093b,
store-2 took its snapshot and followed all 30 handovers, but leadership only passed between the other two.

A leader hands over to the voter with the longest log, then to the one last heard, and a tie goes to the lowest ID. Store-2 has the highest.
With no disk restored, it led 1 of 60 terms at 98d093b, and none of 60 at 2c18add. The docs do not promise that every voter gets a turn,
so the step assumes too much. That run repeated its keys on a leader that had been wiped, but not on one that had been rolled back.

The step now pauses the third voter while the leader stops, and its assertions, limits and workload are unchanged.
Run once more, alone, with the same binary and seed, the key check passed all 1,868 checks, and the rolled-back store-2 led after one handover.

## The third pass

A third reader added five runs for what the product had gained since 98d093b. A key's rival submissions share one call, and each has
a precondition that no other reads. So the proxy sees whose check was made, and the saved order shows which one won. Each run
also fails if it does not reach its case. The counts are those of 975433a with seed 52903, on 15 shared cores.

| Promise | Run | Shown to fail by |
|---|---|---|
| Only the saved submission runs, and nothing unsaved is sent | 15,900 keys with true and false rivals, tiny expiries and racing cancellations, under 78 faults. 3,814 submissions were checked early and then not saved. | Letting a conflict inherit the early check: 230 orders were signed on a rival's check |
| Two entries in flight | The same run made 46 entries a second at a round trip of 40 ms, where one at a time allows 25. | Not tried |
| Ends agree with the chain when shards read their own receipts | 2 shards at 900 orders/s, with 28 blocks of 512 or more, reorgs, bad receipts, lag, hung sends, kills and two outside transactions | Not comparing the nonces: 1,387 wrong ends |
| The limit on waiting orders | Answers delayed by 200 ms. 120 clients got no 503, and 500 got 22,678, none of them saved. The limit was gone 1.5 s after the delay. | Forwarding refused orders |
| At most one send in four is repeated, past a burst of 32 for each executor | Every first send answered after 2 s: 80 repeats for 408 | No budget: 1,681 for 2,219 |
| An endpoint that lags on a lost fork halts nothing | A proxy serves the orphaned blocks while the other endpoint fails and executors restart. | Following a head below the cursor; a real reorg of final blocks. **Not** by removing f38363d's test of the head's fork, which the run does not reach. |

| Commit, seed | Runs | Keys | Faults | Result |
|---|---|---|---|---|
| 975433a, 41877 | The earlier ones | 35,480 | 426 | Passed. The oldest check was 492 ms, and the slowest gap took 3.4 s. |
| 975433a, 52903 | All | 36,185, and 113,527 in the new | 432 and 155 | Passed. The oldest check was 498 ms, and the slowest gap took 4.7 s. |
| 79b0df1, 60419 | The new ones | 113,662 | 144 | Passed |
| b7cb5eb, 77123 | All | 36,270, and 105,726 in the new | 397 and 177 | **Failed** one assertion, [below](#a-cause-in-listings). No promise was violated. The oldest check was 483 ms, and the slowest gap took 5.0 s. |

Two new runs at first failed to reach their case, and their faults were changed. The simulator mines an outside transaction in a
block of its own, so one now goes through the pool. A lane learns a delay that every send has, so only first sends are delayed.

No promise was broken. The docs overstated the limit on waiting orders, since a batch of 1,000 was taken whole under it,
and gave the least wait before a send is repeated, 25 ms, as the usual one.

### A cause in listings

The trigger check asserted that listings do not show why a trigger cannot be read. 1984a1f made them show it on purpose, and changed
the runbook to rely on that, though it left the old sentence in docs/orders.md. A fourth reader replaced the assertion: a listing must
give each unreadable order the same `last_check` as a read by key, and none to orders on readable triggers, and the runbook's `jq`
command must print just the unreadable ones. The workload and limits are unchanged. Run once, alone, with the same binary and seed,
the trigger check passed all 51 checks.

The whole check was repeated at 1c4ee8d, after the last fix, with seed 88241. Every case passed. The oldest check behind a signature was 498 ms, and the slowest gap was filled
5.1 s after healing.

## The fourth pass

For [blocks in parts](block-parts.md) and [the new rule for refusing](overload.md#7-a-flood-inside-the-log), a fifth reader listed the promises and wrote a new recorder and judge. Each run has three cases,
on 5 stores and on 2 shards of 3: mixed faults; 21 blocks of 4,500 to 15,000 orders, each followed by a kill, a wipe, a pause or a reorg; and floods, bursts of 12,000 and a dead chain. It cannot tell whether a kill fell
between two parts, which [the simulation](simulation.md) covers. The judge caught all 28 doctored records, and a build without five safeguards.

| Commit, seed | Orders | Faults | Result |
|---|---|---|---|
| db134ba, 2 | 1,332,791 | 593 | **Failed:** the judge's rule for `fee_limit` knew no cap for a call that was never sent. The record passes with one. |
| 871ee98, 3 | 1,359,628 | 589 | Every promise held. One doctored record was not caught, because it was doctored wrongly. |
| 64746aa, 4 | 1,355,630 | 602 | Passed |
| ea17439, 5 | 1,394,290 | 595 | **Failed** two assertions, below |
| 42b11e8, 5 | 1,480,545 | 588 | **Passed.** The oldest check was 495 ms, and the longest gap 48 s. |
| 42b11e8, 6 | 1,524,828 | 590 | **Passed.** The oldest check was 457 ms, and the longest gap 49 s. |

The long gaps are a nonce held until it pays four times its first cap. At first that stood for over 73 s, and the reader eased the fault. [The product was changed](fault-runs.md#a-no-op-that-climbs-too-slowly)
instead, and the last two runs have the fault as it was, with 90 s to end in place of 75.

Both failures at ea17439 were the check's. I replaced the two assertions, and a sixth reader found both of my replacements too loose.

| Assertion | Why it was wrong | Its replacement |
|---|---|---|
| A `fee_limit` order's last cap is within a tenth of the ceiling | For 159 orders the base fee jumped past the ceiling, so no bump could cover it. | That also counts, but only between the last call and the no-op. Mine caught 3 of 6 doctored failures, and this catches all. |
| Five stores give at least 1,000 answers of 503 | They came from a rule that is gone, which refused when the leader was merely late. | A flood against one core must draw them, and a leader that is only late must refuse nothing. |

Two things that it saw break no promise:

- **A flood can price itself out.** At 36,000 orders/s on chains that carry 15,000, Kestrel's own full blocks raised the base fee 500-fold, to the ceiling. Up to 62,000 signed orders then failed as `fee_limit`, behind no-ops that were paid for.
- **A longer line makes more answers unknown when its leader dies.** A kill during a flood on two cores gave 34,706 answers of 504, where the shorter line had given 1,149 and 5,046.

## The long run

`kestrel chaos --minutes 30 --rate 3000 --shape brief --seed 20270105`, built with `-tags faults` from a clean export.
It passed at the seventh try that was left to end. The machine had other work in each.

| Commit | Ended | Confirmed | Rightly failed | Never saved | Faults | Violations | Longest gap; outside blocking faults |
|---|---|---|---|---|---|---|---|
| 241ca1d | Failed after 28 min: [a lane stood for good](fault-runs.md#a-no-op-with-no-successor) | 4,521,543 | 1,010,706 | 65,825 | 858 | **28** | Never filled |
| 131e861 | **Passed** | 4,714,007 | 1,063,846 | 53,518 | 990 | 0 | 25.2 s; 4.6 s |
| 79b0df1 | **Passed** | 4,742,889 | 1,063,039 | 54,274 | 988 | 0 | 27.3 s; 5.0 s |

One between the first two, on 3bfb1bf, was stopped by hand after 5 minutes with no finding, because a bug in that commit had been found elsewhere.
One before the last, on 975433a, was stopped by hand after 4 minutes, without an audit, to take in two small commits.
At b7cb5eb, which changes only when new orders are refused, 6 minutes with seed 20270106 passed, with 235 faults and 965,818 confirmed.
At ea17439 the full 30 minutes passed with seed 20270106: 937 faults, 4,678,026 confirmed, 1,041,750 rightly failed and 63,571 never saved. The longest gap was 17.0 s, or 5.0 s outside blocking faults, and one order waited 30.9 s outside them.
A run of 25 minutes at 400 orders/s on the small shape (4daaf21, seed 7001) also passed, with 944 faults and 554,794 confirmed.

The first three tries each failed early, with no promise broken. The third was set to 15 minutes.

| Commit | Failed after | Confirmed | Rightly failed | Never saved | Faults | Violations | Longest gap; outside blocking faults |
|---|---|---|---|---|---|---|---|
| 0ebe6c9 | 8 min | 1,218,838 | 271,567 | 21,302 | 253 | 0 | 20.9 s; 11.0 s |
| 2f6da61 | 8 min | 1,245,985 | 274,241 | 25,914 | 253 | 0 | 20.2 s; 9.8 s |
| bbb1208 | 5 min | 797,098 | 178,205 | 20,789 | 168 | 0 | 16.2 s; 8.8 s |

Each time, in a stop of every node, a store took more than the harness's 5 s to exit, and the harness ends a run at its first finding.
The machine's load was 60 to 90.

- The first was taken for the harness's limit on a busy machine, and started again. That guess was wrong: the second failed at the same step.
- Closing Pebble waits for its compactions, so 4e51d75 bounds a stop at 2 s.
- In the third, the store had been started in the same instant. Opening Pebble does not heed a signal, and starts took 6 to 9 s
  in these runs. On that store's directory and a quieter machine, a signal 0.1 s after the start took 2.6 s. d3c5223 bounds that stop too, and [the slow start](key-index.md#a-slow-start) was mended later.

Two more tries were set to 13 minutes, with the same seed:

| Commit | Ended | Confirmed | Rightly failed | Never saved | Faults | Violations | Longest gap; outside blocking faults |
|---|---|---|---|---|---|---|---|
| d3c5223 | Failed after 4 min | 632,502 | 140,272 | 13,096 | 105 | 0 | 14.5 s; 9.5 s |
| 51c3301 | **Passed** | 1,996,827 | 445,570 | 56,738 | 393 | 0 | 70.6 s; 11.3 s |

In the first, no new connection reached an emptied store, so it never got its snapshot. The harness's proxies stopped listening after any
error, and we took a shortage of file descriptors to be the cause. With that fixed, the second run logged exactly that shortage, for
over a minute of its 17th round. That was an unplanned partition, and is probably where its 70 s gap came from. The load's connections,
which share the proxies' process, have been bounded since.

## What it found

| Finding | Outcome |
|---|---|
| When miners wanted more than nodes suggested, each slot climbed by itself: 47 of 200 cleared in 60 s. No audit saw it, as each single gap was short. | Fixed: the lane learns the tip, and all 200 clear within 3 s. |
| That fix learnt too much. After 6 s of empty blocks and a held nonce, a lane tipped 900 times the suggestion, and an order with a `max_fee` expired. | Fixed: the tip applies only to slots that were open. |
| With two of three disks rolled back and one transaction lost, only its lane halted. Its key was submitted again and ran twice. | Beyond the fault model; documented |
| A stop whose recheck fails after signing ends for good, though the docs said that it rests again: 31 of 3,133 stops in the first run. | Documented |
| A reorg of more than 256 final blocks can never be resumed. | Documented |
| A key deleted with open slots showed only `draining`. | It shows `no_signer`, with the cause. |
| An order that was never signed expired as "not mined". A simulated chain served no `/healthz`. | Fixed |

## Tests that their authors had changed

| Change | As strict? |
|---|---|
| The client's stand-in executor answers batches | Yes. No assertion changed. |
| `TestTruncationBoundsTheFiles` | Its first form was never committed. This one fails if a segment too few is kept, or none is dropped, but not if the cap on recycled files is removed. |
| The simulator drops a delegated sender's second transaction silently | Yes. go-ethereum's `SendTx` does so by default, and silence is the harder case. |
| The benchmark's wait for a whole cluster | Stricter: it wants a leader, and allows no slack of 1,000 entries. |
| The audit accepts `unincludable` if a block's gas limit was below the call's | Looser for a signed order, with cause; stricter for an unsigned one. One such block is enough. The same commit starts `fee_limit`'s evidence 3.25 s earlier. |
| A halted lane's journal is read, not its next nonce | Stricter: the old form let one new slot pass. |
| The simulation's temporary faults do not revert after healing | Yes, since healing resets each of them. But healing also raises the suggested tip to the miners', which hid the first finding above. |
| It does not hold outcomes to the chain after a reorg of a final block | Looser than needed: it excuses every chain and every order of that seed. |
| Its operator fills nonces that have no slot | It could have hidden a gap of Kestrel's making. It is now limited to nonces before a lane's first, and to reorgs of final blocks. |
| The 30 s before a no-op counted from a takeover | Looser, and needlessly: the test passes when counted from the start, as it now is. |

## The check of parts that are wrong

A new recorder, by a model that read the documents and none of the Go source, ran 64 cases on real processes. They had woken twins, wrong clocks, 39 kinds
of lying endpoint, odd files, rollbacks, restores and an upgrade from 1bfdfe9. On 1bfdfe9, all 19 cases that were aimed at known faults failed.

| Found at | What happened | Outcome |
|---|---|---|
| d2a462a | After a rollback, an order that had run was shown as `expired`. | Fixed: [witnesses](witnesses.md#what-a-check-from-outside-found) |
| d2a462a | One endpoint passed simulations falsely, and 60 of 90 stops reverted on chain. | Fixed: those simulations are compared |
| 8311d77 | Cancelling an order whose call a wallet had made was answered 200. | Fixed: the order is held |
| d2a462a | A lying endpoint fired stops while the honest one was slow. | **Not fixed.** The recorder now prints it and passes. |

The last is the price of going on after 200 ms without a second answer. Waiting longer would make each hung endpoint cost the main job as much.

At 86a0e60 the other assertions of all 64 cases held, over 87,325 orders and 552 faults. It had no partitions, and about 60 orders a second.

At aadc59a, with another seed, 63 of 64 held, over 83,145 orders and 574 faults. The case of the liar beside a slow endpoint failed: an order was signed
after its precondition had lapsed, in the same millisecond as others that the liar passed. That is the unfixed fault above, in a form that the recorder did not excuse.

## Version 5's last records

Two independent testers, both models, recorded clients' requests under faults on real processes. They covered the three kinds of recovery, upgrades from a40bbd0, full disks, wrong endpoints and two shards.
In neither did a key run twice, a nonce carry two calls, or an accepted order go missing. Their cores were often saturated, so they say little about timing.

| At | Runs | Orders | Faults | Result |
|---|---|---|---|---|
| c2377487 | 24 | About 85,000 | About 1,600 | No find. Three more runs stopped for the recorder's own reasons. |
| c6257408 | 27 | 90,769 | 1,802 | 13 passed, and 14 failed. |

Of those 14, one found [bug 139](bug-139-exclusive-behind-a-noop.md), and one showed [bug 41](bug-41-signed-stop-gone.md). Two met faults of version 4 in the middle of an upgrade of two shards, going by their timing, and that mix never passed.
In eight the checker was wrong. It was mended, and each was run anew. In two no rule broke, but the checker missed 2 of 85 planted violations.

The second tester also found that the first one's checker was too lenient. After a loss of data, one judge's failures never reached its exit status, and gaps went unchecked. So the first row is weaker than it looks.

Three things were seen once and not followed up: a fee bump that lowered its cap by 1 wei, a younger `exclusive` order that went first as fees fell under the ceiling, and a 504 for the retry of a long failed order during a recovery, which is deliberate.
