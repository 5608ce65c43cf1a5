# Promises that the manual weakened or contradicted

A model that wrote none of the code read version 6's manual. It listed 14 places that promised less than [the five promises](../README.md#what-it-promises), and 15 where two pages disagreed. I, also a model, held each against version 7's manual, code and tests.

**The rule.** The stronger promise stands, unless the journal shows that it cannot be kept. If the product does not keep it, that is an open bug. The other option, to let the more careful page win, had hidden bug 415.

That gave three new bugs: [415](bug-415-a-replaced-revision-was-bumped.md), which is fixed, [416](bug-416-first-checks-after-an-outage.md) and [417](bug-417-a-lost-carriers-hash.md). I ran a case for each of those. The other verdicts rest on reading, and on the pages that they link to.
Bugs are named as they stood at this reading. The [known issues](../docs/known-issues.md) say which are still open.

## Less than the five promises

| The manual said | Verdict |
|---|---|
| A restore, `force-recover` or a rollback of every disk loses accepted orders, perhaps unnoticed. | Nothing can keep data that no copy holds. A loss that goes unnoticed is bug 79 or 375. |
| A stop with no expiry may never end, and a held order waits for a person. | Neither is lost: each can be read, and says what it waits for. Ending the stop would disobey its client. An order is held only beyond the fault model, since it may have run. |
| With `batched = true`, a venue that ignores a call leaves its order `confirmed` with no trade. | No sender knows what a venue's success means. The setting is [off by default](bug-177-second-call-ignored.md), and a postcondition detects the case. |
| A key can trade twice after a final block's reorg, with two wrong endpoints, or with a compromised executor. | All are beyond the fault model. Any [second try](tries.md) rests on the word that the first is void, a client's own too. `once` or the guard removes the risk. |
| A recovery can double a trade through a flag, a wrong adoption or a forgotten signing key. | Beyond the fault model. The first two are an operator's explicit word. No program can watch an address of which nothing has a record. Bug 215 needs no such mistake. |
| "Just before signing" means 500 ms, on a block up to 41 s old, or of any age on a chain without empty blocks. | The promise stands. A check now reads [no block from before its order](blocks-since-an-order.md). No sender sees a block that no endpoint shows. One endpoint that hides a block is bug 24, and an older block for a revision is bug 395. |
| A plain stop is bumped without its trigger for 60 s, and a carrier without its conditions. | Preconditions are still checked, by Kestrel or on chain by the guard. The strict rule for triggers [lost 100 of 100 stops](bug-78-after-the-signature.md), and prevented no trade where pools kept the call. It stays, as a choice. |
| A lost or adopted transaction is not in the journal, and a bump may raise the gas limit. | The promise is kept. A call is its address, value and data, which no bump changes. The journal has every replacement that its own history signed. |
| The 60 s can stand still, or start afresh. | The promise runs from when the signer is healthy. In each listed case the lane is stopped, nothing can be signed, paid for or mined, the chain's health is unknown, or a reorg opens a new gap. Failovers and quotas [now count](wall-clock.md). |
| A gap has no bound where a sequencer allows no replacement, or a no-op is at its ceiling. | No sender can force either. The ceiling is the operator's own limit. A carrier of Kestrel's making that a sequencer keeps is bug 340. |
| Several bugs break the 60 s. | The promise stands. Bugs 214 and 343 are fixed. Bugs 33, 169, 340 and 346 break it, 188 delays other orders, and 87 is a lack of tests. |
| With one URL, one public host or `min_endpoints = 1`, one endpoint is believed. | Beyond the fault model, since there is nothing to compare with, or the operator has asked for it. It is part of bug 80. |
| After every store restarts, one dead chain or shard holds up the others. | The promise stands. A dead chain now [costs them 5 s](bug-66-dead-chain-and-shorter-chain.md). A dead shard is bug 105, and a bad lane 350. |
| Model chains take 17 to 667 plain orders a second, not 3,000. Nothing has run on a public chain, and no person has audited the guard. | All true, and stated. Those rates are the chains' gas. Kestrel takes 3,000 a second where a chain has room. |

## Pages that disagreed

| One page | The other | Verdict |
|---|---|---|
| A line of stuck calls is cleared within 60 s. | On 12 s blocks it takes up to two minutes. | The 60 s stand, and [the wall clock](wall-clock.md) keeps them there, but for the bugs above. |
| One wrong endpoint can only see and delay. | It can hide a false condition, or have such a call sent again. | The first stands. The resend is fixed, as bug 223, and the hiding is bug 24. It can still act as if it lagged like the others, which the page on security now says. |
| A check's block is as high as any endpoint has shown. | It is the newest that two serve. | Both are true, since the check must pass on both blocks. Both pages now say so. |
| `max_fee` covers all tries. | It leaves out skips, and reverts behind other members. | The first stands for all that the order causes, and its own skips now count. The rest of that is bug 231. What others cause is left out, or one trader could spend another's limit. |
| A revision needs an unsigned order, and never leaves two stops. | A guarded order's old revision can still run. | At most one runs, since they share a ticket. But Kestrel kept bumping the old one, which was bug 415. No sender can recall it, so the field's text no longer says "unsigned". |
| An end never changes, and a cancellation's 200 means never. | A recovery or a final block's reorg can change an end. | The first stands inside the fault model. Beyond it the chain has changed, and keeping the end would be the wrong answer. |
| No restart or restore renews the treasury's cap. | A restore can get one cap from each signer. | The first stands, and is kept since bug 240. |
| Clients cannot cancel a top-up. | They cannot "one by one". | The first stands, and is kept since bug 237. The other is the changelog of version 6, of which it is true. |
| A replacement is a fee bump or a no-op, and a no-op ends a try. | A call can replace its own no-op. | That is the same call at a higher fee, and is recorded as a bump. The README now uses those words, and only a mined no-op is said to end a try. |
| A guarded order runs only while its conditions hold. | A source's price is read from the signed bytes. | No contract can read a price that is not on chain. The carrier's time and the update call bound its age. The guard's page now says so at its start. |
| An order is found by any of its hashes. | A recovered guarded one is not. | The first stands. Bug 417 is now fixed. |
| A hopeless `max_fee` is refused. | Without a `gas_limit` it may be accepted. | The API [cannot know a resting call's gas](bug-163-hopeless-max-fee.md). Such an order now fails unsigned, which the field's text says. |
| A dead chain holds the others only if the executors restarted too. | One executor is enough, or none with a pool. | It now holds them for 5 s at most, in every case. The guarantees now name the true condition for the restart's waits. |
| Urgent orders go first. | Normal ones can pass them after an outage. | The first stands. Bug 212 was closed, though its test lets a few pass: bug 416. |
| One of three endpoints can fail at no cost. | Urgent orders wait while a provider fails. | "No cost" cannot be kept: its quota is gone, and a request that it had must be made again. `TestOfThreeEndpointsOneIsNotMissed` holds each read to 100 ms. The measured seconds [also had an election and a reorg](urgent-orders-through-faults.md). The manual now names the cost. |

## "What no sender can do"

That table had nine rows, and four were not true of every sender.

| Row | Now |
|---|---|
| A signed stop is bumped for 60 s. | A choice of Kestrel's |
| The first orders wait for a bump if miners want more than endpoints suggest. | A choice, since a sender could always overpay |
| A no-op that is passed over pays more, and each lane then signs one call at a time. | A choice. That nothing forces a miner stays, as a row of its own. |
| An `exclusive` order that names another address can wait until it expires. | Only bug 53. A sender could hold the stops instead. |

A reverted `oco` member holds the others for every sender of plain calls, so that row stays, though it is also listed as bug 78.
