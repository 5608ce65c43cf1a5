# Version 8's promises, checked from outside

An independent tester, a model that wrote none of the code, listed what the brief and the manual promise. It recorded what clients sent and heard while nodes failed under load, and judged that record and the chains against each promise.

**No order was lost or doubled, and no wrong answer was found.** One thing still goes wrong, as [the API's page](../docs/api.md#settings) says: a suspension that is added over HTTP with no `position` can come back after its lift, and hold its orders. That happened in both runs that sent it so after [bug 750](bug-750-a-suspension-comes-back.md) was mended. With a position it never did.
[Much was not checked](#what-was-not-checked).

## How

The recorder and the checker are JavaScript, and are not in this repository. They share no code with the product, its audit or its soak. The truth is the simulator's [two logs](../internal/lab/simchain/README.md#what-it-records), which the checker decodes itself.

- **The cluster** is real processes: five stores a shard, three signers, four executors and the backup. It has the three default chains, each with three endpoints. Blocks are final after 16, or 6 on the slowest. `max_in_flight_per_signer` is 64, to keep fences short.
- **The venue** is the tester's own contract. It refuses no repeat, and logs each trade's order, revision, price and sender. It is also a watch's resolver.
- **The load** is about 40 orders a second, plain, batched and guarded alone, none with a `gas_limit`. It has stops, blocked and `enforced` ones, trailing revisions, brackets, `oco`, `after`, `exclusive`, `once`, postconditions, TWAPs, cancellations, racing and conflicting submissions, cascades of 200 and suspensions. A stream and a webhook listen.
- **The faults** stay inside the fault model. Up to two stores a shard are killed, paused, wiped or rolled back. Signers are killed, paused and wiped, and executors killed and paused, some for 30 s. One endpoint a chain lies in one of 16 ways, lags or fails. About 2% of sends are ambiguous. There are reorgs of up to 8 blocks, stuck nonces, fee spikes, and 6 s without a majority.
- **At the end** the faults stop, and each price goes to both extremes, so that every stop must fire or have a reason not to.

The machine was busy, with a load average of up to 130 on 32 cores.

## The runs

Each is one run on a new seed. Runs are a watch's orders. The product's last change is d9b80222, and those three ran on a build of b7144cfc, which has the same product code.

| Commit | Seed | Adds | Keys | Runs | Faults | Violations |
|---|---|---|---|---|---|---|
| d9b80222 | 111 | An upgrade from 713c57ee | 5,763 | 449 | 230 | 0 |
| | 112 | Two shards, and a power cut | 4,212 | 459 | 230 | 0 |
| | 113 | `reverts_without_gas`, and a restore | 3,790 | 391 | 178 | 0 |
| a4b84120 | 101 | An upgrade from 713c57ee | 5,905 | 423 | 219 | 0 |
| | 102 | `reverts_without_gas` | 6,158 | 597 | 267 | 0 |
| | 103 | Two shards | 5,033 | 510 | 223 | 0 |
| | 104 | A power cut, and retention | 3,409 | 393 | 172 | 0 |
| | 105 | A restore | 3,789 | 393 | 177 | 0, [once a rule was corrected](#what-the-checker-got-wrong) |
| | 106 | 100 calls a second at each endpoint | 4,952 | 391 | 204 | 0 |

Ten earlier runs, from 839281d1 to 429ff8e7, had 54,138 keys. Three showed a suspension that came back: one before bug 750 was mended, and the two above. They showed nothing else.

## The promises

The counts are the cases that were judged in the six runs of a4b84120. **Every row held,** there and at d9b80222. A restore loses history, so its runs are held only to the 26 rules on trades, ends and nonces.

| Promise | How it was checked | Cases |
|---|---|---|
| An accepted order is saved | Each key that got 200 or 202 is there at the end | 28,868 |
| It ends confirmed, or failed with a reason | Its end is listed, and is `confirmed` exactly if the chain has its trade | 29,080 |
| The reason is true | The record or the chain shows that cause | 5,888 |
| A key has at most one effect | The venue's logs, on every fork | 29,246 |
| It is checked just before signing | Its conditions held in its `checked_block`, whose successor was at most 0.5 s old | 12,366 |
| No nonce carries two calls | Every transaction that any endpoint received | 23,467 |
| The journal has each first, with its kind | The same, against the lanes' journals | 19,989 |
| A nonce is used within 60 s | From its signing to its block. The longest was 59.5 s, and its count had restarted half way with a lost majority. The longest in any other run was 43 s. | 18,358 |
| Nothing is accepted or signed without a majority | Requests in those 6 s, and the transactions that first arrived then | 6,242 requests |
| A refused request saved nothing | Its terms are in no order and no trade | 1,395 |
| A key has one content, and a revision one 202 | Racing repeats and rivals | 26,129 |
| A read sees earlier writes | Reads through any executor | 4,002 |
| An end is told only once final, and never changes | Every reply, event and webhook, with its hash and fee | 59,981 |
| `included` names a real block | The same | 32,681 |
| Cancelled with 200 never runs, and 409 means confirmed | The chain | 1,121 and 97 |
| No try begins after a cancellation, by key or prefix | The attempts' times | 1,245 and 1,642 |
| A revision replaces the lower ones | None is signed afterwards, and only an open guarded try runs | 1,736 |
| One of an `oco` set; `after`; `exclusive` | The order of trades, and the state that each saw | 3,739; 2,123; 1,294 |
| `once` has one nonce | Its tries | 687 |
| `not_before` and `expires_at` bound signing | The attempts' times, and for a guarded order its block's | 2,781 |
| A guarded order trades only while its conditions hold | The state at its trade, unless `enforced` | 7,970 |
| What is due goes, blocked stops too | Each order that still rested at an extreme price | 4,255 |
| Fees are true | A plain order's equal its receipts'. Each chain's add up to the wei. | 6,562; 15 chains |
| The stream has each end, in order | One stream that reconnects with its cursor | 27,618 |
| A webhook gets each end, signed, under one ID | A receiver that refuses 3% | 27,618 |
| Nothing is signed under a suspension | The attempts of the orders that it covers | 14,298 |
| A lifted suspension stays lifted | Listings, with 15 additions left at a paused executor | 1,508 |
| A story adds up, and its reading is true | Its waits, to 5 ms, and the price in its block | 21,084 and 8,854 |
| `trigger_reading` is true | The price in its block | 1,270 |
| A watch trades each version at most once, and each that is owed | The venue's logs, on every fork | 2,160 and 2,202 |
| A run is signed on a recent answer | The time since its subject changed | 1,910 |
| The archive has each end once | Each of its lines, against the API | 26,503 |
| A shrunk order keeps its end | 3,201 shrank while stores were killed or wiped. Every submission was then repeated. | 3,922 |
| After a restore and a replay, a trade that was told stays, and a failure never runs | The backup was 3 to 9 s behind | 6,622 and 2,068 |

### Planted violations

Each of the 71 rules has a violation that is planted in a real record or chain, such as a second trade, a dropped order or one wei more. **Each rule caught its own.** Unplanted, the checker also found bug 750.

### What the checker got wrong

Three of its alarms were its own. Each rule was corrected, and the same record judged again. Nobody else has read these changes.

| Alarm | Cause |
|---|---|
| An order confirmed before it was final | It took a block from the middle of a reorg for the head. The chain had been high enough 29 ms earlier. |
| Stops fired on no price | A reorg had undone the first price. It read that as unknown, where the chain had zero. |
| An order did not show the terms that ran | A guarded stop's earlier revision ran in a lost history, and only its last was replayed. The order had the true hash, block and revision, and no terms. The rule now allows an adopted order to have none, and [the manual](../docs/recovery-reference.md) now says so. |

## The rest of the release

| Check | Commit | Result |
|---|---|---|
| An upgrade from 713c57ee rolls under load | a4b84120, d9b80222 | Passed by [the manual's steps](../docs/upgrade.md), with nodes in a random order, four of them taken back and forward again, and the chains' faults on. At the last raise 68 plain and 134 guarded orders had tries open. `doctor` failed only while an endpoint was at fault, and `upgrade` refused while one node was old. |
| Data of formats 1 to 7 opens whole | a4b84120, d9b80222 | Passed. A build of each version made 180 orders, ended, resting, queued and signed. Each kept its terms and end, answered a repeat with 200, and traded once if it should. |
| Backups of formats 3 to 7 restore whole | a4b84120, d9b80222 | Passed, with the same orders and a recovery. Versions 1 and 2 had no backup. From 3 to 5, the 53 to 64 calls that were signed and unmined failed as `fenced`, with no trade. The tester had expected trades, but [such a call has no second try](../docs/upgrade.md#from-version-6-or-older). |
| The examples of 713c57ee run | d9b80222 | All eight pass with their own client, and seven with the new one. `script.ts` runs its job twice, and is refused the second time, as the changelog says. |
| The README's commands, in a fresh clone | d9b80222 | The demo passes. The tests were only seen to start, and were stopped after three packages had passed. |
| The installed binary runs the demo | d9b80222 | Passed, with the checkout moved away |
| The packed TypeScript client sends an order | d9b80222 | It confirmed. |

The old builds were 451ae1a7, 6bfc570e, 89bad9a4, a40bbd0a, 1153603b, 2262fc80 and 713c57ee.

## What was not checked

- Any figure of speed, loads above 80 orders a second, or a run longer than ten minutes.
- The model chains, anvil, or any real chain, KMS, HSM or bucket.
- Partitions, wrong clocks, full or corrupt disks, and writes that a power cut drops. The cut here only kills every process.
- Pull oracles, private relays and the treasury under faults, moves between guards, and the provider's jobs and steps.
- Tokens, allow lists, alerts, the page and priorities.
- A story's causes, as against their sum. Suspensions during a restore.
- Anything beyond the fault model, but for the restore.

The times of signing are the journal's own. The chain bounds them only from above.
