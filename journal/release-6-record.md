# The outside record for the release of version 6

An independent tester, a model that wrote none of Kestrel, listed its promises and held records of real processes against them. This follows [the earlier records](version-6-record.md), whose checker it took over.

**No order was lost or ran twice,** among 180,555 in fifteen runs. Two showed a wrong `deadline`, which is [bug 202](bug-202-fields-of-another-revision.md). Six runs failed the checker as it stood when they were made.
[The last three](#the-repeat-on-the-releases-code), on the release's code, passed.

## The promises

| Page | Promise |
|---|---|
| [Guarantees](../docs/guarantees.md) | An accepted order is saved and ends. A key has one effect, and is checked just before signing. A nonce carries one call, journaled first. A gap is filled in 60 s. Nothing is saved without a majority, signed on an old block, or ended before finality. |
| [API](../docs/api.md) | Each status and conflict is true. An answer shows a state that was in force, with its revision's terms. Waits, listings, hashes and resumed events miss nothing. |
| [Orders](../docs/orders.md), [stuck nonces](../docs/mechanisms.md) | Stops fire. Times, cancellations, revisions, `oco`, `after` and `exclusive` hold. A no-op needs a cause, and an order fails only for one of its own or when its tries are used. Fees are exact. |
| [Scheduling](../docs/scheduling.md), [operations](../docs/operations.md) | Urgent orders go first. Ceilings and pauses hold. Nothing halts without a cause. |
| [The guard](../docs/guard.md) | A member is what its client wrote, and runs once, on true conditions and in time. Shares add up to the wei. |
| [Pull oracles](../docs/pull-oracles.md) | The bytes are fresh, the same for call, conditions and update, and shown as sent. |
| [Treasury](../docs/treasury.md) | It pays only the cluster's keys, once, under its cap, and no paused key. |
| [Private sending](../docs/private-sending.md) | Calls go only to relays. |
| [Webhooks](../docs/webhooks.md) | A receiver that drops seen IDs gets every event once, signed and in order. |
| [Deployment](../docs/deploy.md), [chains](../docs/chains.md) | Work goes on without one of three regions, or one of three providers. |
| [Recovery](../docs/recovery.md) | After a restore and a replay, nothing is lost or doubled, a cancelled order stays so, and the cap is not renewed. |

## The method

Clients send every kind of order, plain and guarded, with a few tags far busier than the rest. They note each request, answer and event. Meanwhile nodes are killed, paused, cut off and emptied,
and chains, providers, relays, the price source and the webhooks' receiver fail. The checker is JavaScript, and shares no code with Kestrel. It decodes the simulated chains' blocks and every transaction that they received, and works out prices and trades itself.
A seed fixes the random draws but not the timing, so no run can be repeated exactly. None was run again.

A run with regions has stores split 2, 2 and 1, a round trip of 30 ms between them, and three providers. First the leader's region is killed, cut off, paused and wiped, one at a time and with its provider.
Then one provider is down, one stalls and one lies. The mixed faults follow, and last come 35 s of stuck nonces and failovers alone.

Each of the 171 rules has a planted violation. All 207 were caught, and so were the 17 of the restore's own judge. Five more cases lie just inside an exception, and must pass.
One of those showed that a plant had been caught for the wrong reason, and it was mended.

## Every run

All but 9305 had the guard, a source and a treasury. "Then" is the verdict when the run was made, and "now" that of the final checker, apart from [two reworded promises](#the-second-reading). The restore's judge did not change.

| Seed | Commit | Cluster | Orders | Faults | Then | Now |
|---|---|---|---|---|---|---|
| 9201 | 892d5754 | Two shards, relays | 35,753 | 363 | **Failed** six rules | **Fails:** a deadline, an urgent order passed |
| 9202 | 892d5754 | Five stores | 28,374 | 327 | Passed | Not kept |
| 9203, 9204 | 892d5754 | Restores | 3,036, 3,046 | 26, 29 | Passed | Not kept |
| 9301 | 892d5754 | Two shards, relays | 14,886 | 211 | **Failed:** a deadline | **Fails** |
| 9302 | 892d5754 | Regions, webhooks | 16,445 | 153 | **Failed:** no posts for Kestrel's own no-ops | Passed the first reader's final checker. Not kept since. |
| 9303 | 892d5754 | The same, with relays, more lies, dialects and rate limits | 15,539 | 150 | Passed | Passes |
| 9304 | 892d5754 | Three stores, webhooks, nearly half plain | 3,193 | 42 | **Failed:** those posts, an exclusive order passed | **Fails** the second |
| 9305 | ef5c6c4d | No guard | 4,358 | 36 | Passed | Passes |
| 9306 | ef5c6c4d | A restore, two shards, relays | 3,084 | 28 | Passed | |
| 9306 | ef5c6c4d | Two shards, relays, webhooks | 11,082 | 166 | **Failed:** a sound call given up | **Fails:** bug 208 |
| 9307 | ef5c6c4d | Regions 80 ms apart, two shards, `base` | 13,490 | 93 | **Failed:** a slow signature | **Fails** |
| 9401 | 80b9bc9d | Regions, webhooks, lies, dialects, rate limits and wrong clocks | 14,862 | 147 | Passed | Passes |
| 9401 | 80b9bc9d | Two shards, relays, webhooks | 10,392 | 165 | Passed | Passes |
| 9401 | 80b9bc9d | A restore, two shards, relays | 3,015 | 29 | Passed | |

The longest count of the 60 s was 37 s. With regions 30 ms apart, no bare order waited over 1.7 s for its signature while one was lost, or over 0.3 s while a provider was. The runs shared four busy cores.

## What they found in Kestrel

- **Another revision's deadline** (9201, 9301). Commit 3bc6da87 mends it.
- **An urgent guarded order waited 9.9 s, and twelve later ones passed it** (9201). Commit 329ab95d mends a cause of that: guarded orders slept a second at a time while no keeper worked.
- **An urgent exclusive order lost its place** 0.6 s after it was saved, while its named lane changed hands (9304). It then waited a finality. Commit ae00584a mends it.

Only 9401 had the last two mends. Three more finds were answered by changing the manual, and the checker followed only then:

- **A stop lost a try for a precondition that had been false for 0.7 s** (9306). It stood ten nonces behind a shunned call, a relay had it, and its neighbours were mined in the next block. It confirmed on its second try. With `once` it would have failed.
  The first answer was to describe this in the manual and let the checker pass it, which only excused the run. It is bug 208: a stop's 5 s of grace held on one of the two ways to a no-op. Now it holds on both, and in a line for every order, and the checker's exception is gone. A line is still cleared at 40 s, whatever its checks do.
- **Calls were signed on a block 3.7 s old, with a `max_head_age` of 2.75 s** (9201, 9302). The age counts from the end of the timestamp's second.
- **A call undone for its postcondition ends as `precondition_failed`** (9201). The checker had always accepted that reason, and now holds such an end to the count of reverts.

In 9307, one `low` order of 738 waited 3,126 ms for its signature while a region was cut off. The limit of 3 s is mine, since the manual gives none. I left the limit and the failure as they are, and did not find the cause. [The second reader](#seed-9307s-slow-signature) got further.

## Where the checker was wrong

Four of seed 9201's six failures asked for what the manual does not promise. Each new exception is narrow, and has plants at its edges.

| Failure | The manual | The rule now allows |
|---|---|---|
| A guarded order was checked four blocks back, as stalled endpoints woke | A check may pass on a block up to `max_head_age` old. The guard skipped it. | The last block served, only while every endpoint is stalled, and only for that age. Plain orders get no exception. |
| Seven sound calls got no-ops behind three shunned ones | A line is cleared when a turn fails at 40 s | That, only after one shunned call's no-op was mined and a second had its turn |
| An order with `simulate: false` got a no-op | Behind relays every plain order is simulated | That, and it now also fails such an order that is signed although it would revert |
| A carrier was sent again 1.2 s after a member's cancellation | After a 202 the order may still run. It had been mined before. | Only bytes that are in the chain already |

My new rule for webhooks also wrongly asked for posts of Kestrel's own no-ops, which are no client's orders.

**The order that failed in that cleared line** was a bracket's exit. It went back to the queue when its no-op was final. Its urgent sibling then confirmed, and it was `superseded`.
The other plain orders that failed there had expired or used all four tries, or had `rearm: 0` and were shunned themselves.

## Rules that could hardly fail

I read the last tester's tightening, and found it sound. But three rules looked stricter than they were:

- **The 60 s started afresh at every outage of a chain, and at any of its lanes' pauses.** In the mixed faults those come far more often than once a minute. A second rule now counts as the guarantees do, lane by lane.
- **A stop that rests, or an order that outlives its deadline, was judged only while no chain had a fault.** That was almost never. Only faults that can touch the order now count, and runs with regions have calm spells.
- **A guarded order could fail as `unincludable` after any one no-op.** It must now have used its tries, on carriers that were stuck. Reverts and failed checks have like rules.

A revision also excused any default deadline, another chain's outage excused a late send, and so did a fault that had found its node busy and done nothing. None does now.

## The second reading

A second independent reader, a model that wrote neither Kestrel nor the checker, read each new exception and each rule that was changed after it had failed. The measure was the manual at 892d5754, from before any of these runs.

**Five were too loose, and are tightened. Two more passed only because the manual was reworded.** None of them could have hidden a loss or a double.

| Rule | Verdict | Now |
|---|---|---|
| A no-op for a false check behind another no-op | Too loose. The manual asked for a check that "keeps failing". | The exception is gone, and 9306 fails again. |
| A cleared line | Promised, but it allowed 39 s, a call of 24 s and a turn of 4.9 s, or no turn on slow blocks. | 40 s, 25 s, and 5 s and two blocks before the second call's own no-op |
| The last block served by stalled endpoints | Promised, but it allowed up to a second over `max_head_age`. | The age counts from when the block was made. |
| A guarded order fails for reverts with tries left | Too loose. Any `max_fee` excused it, and so did a cancellation that came after its end. | The cancellation must come first. What is left of `max_fee` must be under the last transaction's greatest cost. |
| No webhook for keys that begin with `fence-` | Kestrel's own no-ops are no orders, though the manual did not say that they are left out. But it also excused a client's key. | Only a key of the exact form, which nobody submitted and which never confirmed |
| A block's age counts from the end of its second | **Weaker than what was promised,** by up to a second | Counted apart |
| An undone call ends as `precondition_failed` | **Not what I would expect** from "counts as a revert", although that named no reason | Counted apart |
| Every plain order is simulated behind relays | As promised | |
| Mined bytes may be sent again, and a send may be late after a region's pause or cut | Sound. A signed call may still run, and a paused executor may repeat its journal. | |

Kestrel keeps its behaviour in the two reworded cases. The checker now has a rule for the old words of each, and prints what breaks it without failing the run.
In the five records that were kept (9303 to 9307), 22 orders broke the second, and none the first. No other verdict changed.

I added seven plants, and turned the one allowed case of the removed exception into an eighth. All 215 were caught, and the four allowed cases pass. The restore's judge and its plants were not run again.

### Seed 9307's slow signature

The record was kept, but not the nodes' logs. It shows where the 3,126 ms went, and does not prove why.

- **It was not the failover.** The order was saved 1.0 s after the cut, and its named lane was signing again 0.5 s later. That lane signed nine other transactions in the remaining 2.6 s.
- **Plain orders of that shard were slow for the whole cut.** Those with no `gas_limit` had taken 127 ms before it. Fourteen others now took 0.2 to 1.3 s, and eleven of them over 500 ms. Its guarded orders took 0.17 to 0.57 s.
- The order was plain, had no `gas_limit`, named its lane and was `low`. Eight of those nine transactions were led by orders of a higher priority.

My guess is that its gas trial and signature, over 80 ms round trips and with one provider gone, often missed the 500 ms of `max_check_age`, and that it stood last in line for each new check. The failure stands.

## The repeat on the release's code

Another independent tester, a model, recorded seed 9401 once, with the checker as the second reader had left it. The last change to the product before 80b9bc9d is 20d10ea6.

All three parts passed, with 28,269 orders and 341 faults. Wrong clocks and a pause of every executor were drawn for the first time, twice each. The restore forgot 148 orders, of which 90 had traded, and its judge caught its 17 plants.
Of the two reworded promises, 17 undone calls ended as `precondition_failed`, and no signature broke the rule for a block's age.

### The last mends

That tester also read the last mends, and tried them in 24 small runs of real processes at 80b9bc9d. None showed a loss, a double or an order's wrong end.

| Mend | Case | Result |
|---|---|---|
| 20d10ea6 | A no-op is refused ten times, and then meets a tip floor | Mined in 1 to 2 s on fast blocks, plain or guarded, and in 20 s on `ethereum`. There 892d5754 stood for 130 s, until the floor was lifted. On chain 9001 it passed too. |
| 98104264, 0a6e7811 | The same, with seven shunned calls behind it | Cleared in 43 s with six in ten sends refused, and in **61 s** with eight in ten ([bug 169](bug-169-most-sends-fail.md)). On `ethereum` it took **81 s,** and 82 s with no refusal at all, since blocks left no-ops out ([bug 33](bug-33-no-trial-of-its-own.md)). |
| 0b7cd319 | Stops behind a stuck call have a false precondition for 0.7 or 4 s | All kept their try |
| 06c81ec9 | 44 signed calls lapse behind a quota of 100 calls a second, as 300 orders come | The last no-op was mined in 9 s, and each order gave its own reason |
| 1625d4dd | The leader's file lacks the update calls | Seven stops were accepted, and the one that was due traded |
| 01bfebb3 | Stops stand behind orders that name an empty, stuck or moving lane | Half of each kind were mined within 0.7 s. But if the named order is signed before its key is seen to be empty, it is in flight, and its tag waits for funds. |
| d35f8c34 | Keys are emptied 16 times while leaders die | 16 top-ups. No clock was wrong, so that part was only read. |

Two lesser faults were found, and are not mended at 80b9bc9d:

- **Bug 208's grace does not cover a trigger.** A stop that was signed over 60 s ago has its trigger read again. Five stood behind a stuck call after a pause of 40 s, and the pool lost them.
  Their trigger had been false for under 2 s when that call got its no-op, and all five got theirs at once. With `rearm: 0` they failed. With a false precondition in its place, none did. `putOff` bars a call without setting `GraceUntil`.
- **An outvoted leader raises `orders_forbidden` for orders that can be sent.** It counts them by its own file. `config_differs` shows beside it.

## Not recorded

An update call's fee, upgrades, `force-recover`, webhooks across a restore, stated quotas, fairness between tags and 12 s blocks. A carrier's no-op is judged only by what it costs its members.
No run left a key empty and its chain well for long enough to test how soon a top-up comes.
