# One endpoint's word decides nothing

Version 6 had a narrower rule: nothing *that cannot be undone* rests on one endpoint. Testers, who were models, then found five things that were thought harmless and were not: a pending nonce, a resend, a receipt, a balance and a head.
So I listed every read of a chain, with what rests on it.

| Read | What rests on it | It now takes | Test with one endpoint wrong |
|---|---|---|---|
| Pending nonces, after every store restarts | Whether the journal has lost data | Two for a halt, and otherwise [a fence](restart-fence.md): [bug 507](bug-507-one-endpoint-halts-a-restart.md) | `TestAfterATotalRestartNoCallIsSignedWhileAnUnreadPoolMayHoldALostOne` |
| Pending nonces, at other times | A halt that lifts by itself, and when to resend | Two for the halt. One delays a lane for 2 s: [bug 546](bug-546-stale-pool-stops-a-lane.md) | `TestAFalsePendingNonceStopsALaneOnlyUntilItsEndpointIsTested` |
| The highest head | No check is made below it | One, until that block is gone: [bug 256](bug-256-lone-block-stops-an-idle-chain.md) | `TestABlockThatOneEndpointShowedIsForgottenOnceItIsGone` |
| The second endpoint's head | The block that a check rests on | One, within `max_head_age`: [bug 273](bug-273-old-block-after-a-pause.md) | `TestAnExecutorThatWakesSignsNothingOnTheBlockOfAnEndpointThatFrozeMeanwhile` |
| Triggers, conditions, simulations, estimates, code | A firing, a signature, a failure | Two, as before | `TestOneWrongEndpointChangesNoOrdersFate` |
| The recheck before a resend | Whether a lost call runs | Two: [bug 223](bug-223-resend-on-one-endpoints-word.md) | `TestNoCallIsSentAgainOnOneEndpointsWordThatItsConditionHolds` |
| A block with receipts of ours | `included`, its outcome and its fee | Still one: [bug 310](bug-310-included-on-one-endpoints-word.md) | `TestOpenBug310NoOrderShowsAnOutcomeOrFeeThatOnlyOneEndpointGives` |
| A block without any, or a fingerprint in its place | The cursor, and so the time for a bump or no-op | One at first, two to be final, and two once it is disproved: [bug 234](bug-234-wrong-receipt-believed-again.md) | `TestOneWrongEndpointChangesNoOrdersFate` |
| Balances | Top-ups, a lane's funds, a carrier's lapse | Two: [bug 235](bug-235-balance-on-one-endpoints-word.md) | `TestTheStoresTakeNoBalanceOnOneEndpointsWord` |
| Mined nonces | A lane's start, a nonce used unseen, a leap | Two, as before | `TestALiarIsNotBelievedWhileTheOtherEndpointIsOut` |
| The final block | Every end | Two, as before | `TestOneEndpointCannotMakeABlockFinal` |
| A revert's reason | What an ended order says | Two, or the order says that they differ | `TestARevertsReasonNeedsTwoEndpoints` |
| A transaction by its hash | The replay that finds that reason, and a search by hash | Its fields must give its hash and its sender. | `TestATransactionIsTakenOnlyIfItGivesItsHashAndSender` |
| Outside transactions, and logs | Adoptions, and a client's receipt | Two, as before | None was added. |
| A suggested tip, and others' tips in a block | A price | The lower of two, or the median | None was added. |
| The base fee of a block that one endpoint has | A price | One, within the ceilings | None was added. |
| The answer to a send | When and where to send again | One. It proves nothing. | `TestOrdersEndBesideAnEndpointThatAnswersButDoesNotWork` |

## `included`

A block was reported on one endpoint's word, and read again later. Meanwhile clients, streams and webhooks saw its outcomes and fees. A false fee also came off the lane's balance.

| Option | Verdict |
|---|---|
| Keep it, since a reorg can undo `included` too | A reorg shows what did happen. This shows what never did. |
| Take the receipt, and show the order as `sent` until it is agreed | Not built. Lanes would lose nothing. But every order would change twice, and counts, listings, events and guarded tries would each need two states. |
| Wait for the second endpoint in each pass | Not built. Beside endpoints that take 1.5 s for receipts, triggers would be read only that often. |
| Hold back a block that has receipts of ours, and confirm it in the background | Built, and then [undone](bug-310-included-on-one-endpoints-word.md). Triggers are read at the head meanwhile, as they are while a follower catches up. It needs no new version. |

I expected that to break many of the simulation's stories about slow endpoints. It broke one, which asked for `included` while one endpoint of two was down. I changed that story, which was a mistake, and its demand is back.
The tester's case of bug 234 ends in 2 s, where it took 6 s with that bug's own fix.

**Why it was undone.** While only one endpoint gave receipts, the cursor stopped at the first block that had one of ours. A stuck call then got no bump and no no-op, and its lane went on taking orders.
