# The independent record of version 6

The clock, the recovery, the lens, the budget and the first offer were mended after their tests, and only their menders had run them on real processes.
So an independent tester, a model, ran the outside checks again with new seeds. It changed no judge and no product code. The runs shared eight cores of a busy machine, so they say nothing of speed.

**No order was lost, ran twice or was answered untruly.** Two of three records failed a rule of sequence, each by one order. Neither is mended.

| Run | Commit | Size | Result |
|---|---|---|---|
| Record, seed 81347 | f9324c4f | 30,893 orders, 88 faults | **Failed:** an urgent order was passed |
| Record, seed 81353, two shards | f9324c4f | 33,743 orders, 84 faults | Passed |
| Record, seed 81359 | 8f15931b | 31,442 orders, 85 faults | **Failed:** an exclusive order was passed |
| Fuzz of orders, seeds 81349 and 81361 | One each | 5,793 and 5,641 orders | Passed |
| Fuzz of recoveries, seeds 8101 to 8106 | f9324c4f, and the last on 8f15931b | Restores, rollbacks, two losses in a row, two shards, a new key, version 5 with its client | Passed, with no flag |
| Keys added, retired or put back before a loss, and a wrong secret | f9324c4f, and one on 8f15931b | 7 runs | 6 passed. One asked for what Kestrel rightly refuses. |
| `bench --case anvil`, bare at 100/s and checked at 50/s | f9324c4f | 9,000 orders | Kept pace, with clean audits |
| 400 stops on one price on anvil, beside 100 that must rest | Twice f9324c4f, once 8f15931b | In two runs an executor, a signer and a store were killed at the first sends | One log and one transaction for each stop, within three blocks |
| `gap-promise` and `stuck-noop` on `arbitrum`, seed 1, short | f9324c4f | 1,535 and 2,753 orders | Passed. Four shunned calls cost 64 no-ops, as [a cleared line does](one-clock.md). |

## The failures

**An exclusive order was passed too soon.** It named a signer whose sends were being lost. That lane last signed 42.59 s into the run, and then every signer was down until 47.19 s. A younger order of the tag was signed
on another lane at 47.26 s, and the older one at 49.86 s. Each ran once. [The manual](../docs/orders.md) lets it be passed after 5 s and two blocks in which its lane takes no orders, and this was 4.67 s after the last signature.
`ReviewNamed` notes that a lane works only once a second, so the wait can be a second short, which would explain it. The lane may also have been called stuck before its last batch was signed. The logs do not tell these apart, and no test shows either yet.

**An urgent order was passed by ten later ones,** which is the least that the judge counts. It came at 37.76 s, while its chain was halted. Signing began again at 39.57 s, and all five stores were killed at 39.69 s.
All ten were signed in those 0.12 s. The base fee was then over the ceiling until 46.42 s, and the order was signed at 48.31 s, with the other urgent ones that had waited.
The judge allows 3 s, and leaves out only outages of endpoints. The order was probably in a batch that another lane had not finished, but hand-outs are not logged.

**A key that was put back while the backup was down took no orders.** That is the rule, and the script went on regardless. The restore showed the lane as draining, so the ten orders that named it stayed open. With the backup running, the case passes.
The lane's `detail` names the backup, but its `why` and advice speak of nonces that disagree, which is not the cause.

The script for the stops crashed in its first two runs before it judged, by a slip of its own. They are not counted.

## Afterwards

The scheduler did note only once a second that a lane works, so an order that named it could lose its turn up to a second early. A test showed that, and it now notes it at every tick.
Seed 81359 was not run again. The advice for a lane that has not started now names the backup too.

## With the guard, sources, a treasury and relays

Another independent tester, a model, recorded plain and guarded orders together while nodes, endpoints, relays and the price source failed.
**No order was lost, ran twice or was answered untruly,** among 153,290 under 1,463 faults. The longest gap was 32 s. Five of the ten records failed the checker as it first stood, and pass the one described below.

| Seeds | Commit | Cluster | Orders | First verdict |
|---|---|---|---|---|
| 7101, 7102 | 2bd85ce9 | No source or treasury. The second had no guard. | 8,473 | Passed, and all 87 planted violations were caught |
| 7103, 7104 | 2bd85ce9 | Two shards; relays | 17,590 | **Failed:** aged prices |
| 7106 | 891813b5 | Two shards and relays | 37,997 | **Failed:** an aged price, an expired stop |
| 7107 | 891813b5 | `base` | 12,553 | **Failed:** an aged price, a replaced revision |
| 7109, 7110 | 891813b5 | Keys emptied until the cap was reached; relays with no guard | 19,511 | Passed |
| 7111 | ab2e0f8d | Five stores | 37,110 | Passed |
| 7113 | ab2e0f8d | `base`, two shards and relays | 20,056 | **Failed:** aged prices |

**Aged prices.** The checker took a call for sound after its signed price had grown too old. It now compares the time in those bytes with the block's.
My first mend let such a call wait only behind another nonce. In 7113 one held its lane for 12.6 s behind an earlier call of its tag, [which is deliberate](bug-43-held-by-another-order.md) but had dropped out of the manual.
Another was a stop, whose 5 s of grace had begun again at a failover. The checker now asks the record for one of those three causes.

**A replaced revision ran,** by a try that the answer had shown as open. The manual allows that, and three older rules did not. They now do, only if that try was signed before the revision and succeeded on chain.

**An expired stop rested** while its last try was open. Past its deadline the checker no longer asks it to fire, but to end within 8 s without faults once that try has closed.
The rule for exclusive orders also overlooked a lane that was stuck behind carriers, and now reads those too.

**Restores.** Every store of a shard was destroyed under load, with the backup over 5 s behind. Each run forgot 157 to 428 orders, of which about half had traded. None ran twice, and the treasury's cap was not renewed.
Seeds 7105 and 7108 passed. Seed 7112 reported two lost orders, and its record was not kept. A repeat showed the same: the client sent a prefix's old position for ever, got 504 each time,
and submitted its last orders after the recorder had begun to read. The client now takes a new position, as the manual now says, and one that never gets a verdict fails the run. The seed then passed twice, once with that case.

Not recorded: webhooks, an update call's fee, lying endpoints, wrong clocks and upgrades.
