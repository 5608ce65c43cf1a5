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
