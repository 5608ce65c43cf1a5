# Bugs 720 and 721: the guide to taking over from another keeper made trades twice

**Found by** an independent tester, a model. **Fixed** in the manual. Kestrel did as it was told: each second trade came from a new key, or from a cancellation that a restore had lost.

The guide was followed to the letter on real processes, beside a scripted keeper. Ten positions each had an entry, and `after` it an `oco` set of a stop and a take-profit.

| Bug | The guide said | What happened | It now says |
|---|---|---|---|
| 720 | Submit again the orders that were `after` a traded key. | The other keeper had also made two positions' exits. Those were submitted again, and closed twice. | Leave out all that was cancelled, and drop the `after`, which would fail the new order too. |
| 721 | A restore brings back the backup's suspensions. | A backup from before the cancellations brought back the suspension and the traded orders. The client replayed only its own changes, so the second lift made five entries twice. | Repeat the steps before the chain is resumed. Recovery's last step names suspensions and the operator's cancellations. |

| Option | Verdict |
|---|---|
| A command that marks a key as traded elsewhere, and so ends its `oco` set and frees what is `after` it | It would replace two steps, and is the better design. But it is a new kind of end for every client, for something that is done once. |
| Have `--release` refuse after a recovery | The lost change may be the suspension itself, and then there is no lift to refuse. |
| **Correct the steps** | Chosen |

The corrected steps gave every position one entry and one exit: through a failover with two shards, after a rolling upgrade from version 7, and with a restore during the rehearsal and after the lift. Each was run once or twice.

**Test.** `TestTheGuideToATakeoverTradesEachPositionOnce` follows the steps in the simulation, on both routes, with and without a restore. The old steps fail it in both ways.
