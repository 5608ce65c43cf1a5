# The upgrade to version 6, checked

An independent tester, a model, followed `docs/upgrade.md` from 36cc57e9 on real processes, with that release's configuration and clients. The last runs were of 7b771045's product code, but for the third row and the next section, which were of 892d5754.

## Under load

The cluster had two shards of three stores, two signers, three executors, a backup and three chains, at 20 orders a second. Before the first restart, orders were resting, held by a recovery, linked by `after` and `oco`, revised, queued for a paused lane,
stuck, stopping, cleared with and without a successor, included but not final, cancelled and expired. The webhook's receiver was down until after the raise.
Each run then turned the guard on. Every key's end was held against the chain's logs, and against the events, webhooks and cancellations that clients had got.

| Run | Orders | Result |
|---|---|---|
| Forward, back and forward again in a random order, with two leaders killed, an executor frozen, two stuck nonces and two reorgs. Two seeds. | 2,320 and 2,170 | None was lost, doubled or untruly reported. Every end had its event and its webhook. No submission failed. |
| The same, with the backup stopped just before the raise. Later every store is lost, and restored to version 5. | 1,810 | 448 lost calls were found by their marks, and 51 unmarked ones adopted from a file. Both old clients' `replay` finished. |
| The release's own backup, restored by the new build | 381 | Six lost calls were adopted, and none ran twice. |

The checker was corrected twice. It took two shards' notices of lost events for one key's. And it did not allow that a key which a replay lists as failed ends as `cancelled`, as the manual says.

## What still works

The release's examples pass their audit while nodes are killed, and its TypeScript client's tests pass. No setting, alert or exported metric is gone. Seven flags of `recover` and one route are.
Of 36 of the release's own tests of whole clusters, 28 pass against the new nodes. The other eight expect what the changelog changes: a successor, the step `adopt`, a recovery that ends unpaused, or one that saves no replayed order.

## What was found

| Find | Now |
|---|---|
| The manual said that open orders get the default `rearm` at the raise. A stuck one failed at its first no-op. | That is [deliberate](tries.md) for a signed order, and the manual says so. |
| The changelog lacked three breaks: the audit's records, the Go client's removed methods, and `funds_low`. Three more stood among the fixes. | Each has its step. |
| [Bug 203](bug-203-a-top-up-overlooked.md) | Fixed |

## The data of format 6

It has 46 orders, and what the API showed of each. A carrier lasts 30 s, a top-up an hour and a cap a day, so the test could have passed only while the data was fresh.
It was therefore also run with every clock moved on by two minutes, two hours, and one, three and 460 days. It passed each time. It reported all three changes that were planted in what had been shown.
