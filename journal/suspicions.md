# Suspicions and their verdicts

Testers and readers, all models, left these leads. Each has one of these verdicts:

- **Reproduced,** with its bug. That page says whether it is fixed.
- **Refuted,** with the test or run. "By reading" means that nothing was run, which is weaker.
- **Not settled.**

Most verdicts rest on runs that other pages record, which I did not repeat. I matched a lead with a bug by its symptom, and did not trace the first run. My own runs are marked "run here", and each was made once.
A changed simulation draws other runs, so an old seed that passes now would settle nothing. The manual's caveats have [their own page](caveats.md).

## Losses, doubles and wrong answers

| Suspicion | Verdict |
|---|---|
| A default deadline is not in the carrier. | Reproduced and fixed, in [the sum of tries](the-sum-of-tries.md#suspicions-that-were-checked). |
| Only plain tries call `claimIfSignedInVain`. | True, and harmless by that page's reading. |
| A panic in `Apply` stops every store. | Refuted for [10,000 spoilt logs](odd-logs.md), and the three named places by reading. |
| Soak seed 2685829775 had 22 keys `not_linearizable`. | [The harness's fault](judges-without-excuses.md#soak-seed-2685829775), by reading and a test. The first record was not at hand. |
| After a rollback, lost calls in an unread pool or at a relay run twice, guarded ones too. | Reproduced: [bug 215](bug-215-rollback-beside-a-down-endpoint.md), [bug 351](bug-351-version-6-behind-relays.md). |
| After a rollback, repeats with `once` ended `nonce_taken`, though their twins may have traded. | Not settled key by key. Bug 215's case now doubles none. |
| A key or a chain is newer than the kept state. | Reproduced: [bug 425](bug-425-key-newer-than-the-snapshot.md), [bug 426](bug-426-chain-newer-than-the-snapshot.md), [bug 376](bug-376-chain-that-had-not-started.md). A key that no file or signer knows is caveat 10. |
| A lane that is paused through a rollback is later used with no fence. | Reproduced on real processes, and fixed: [bug 470](bug-470-paused-through-a-rollback.md). |
| `store open` beside an old disk loses 100 ms. A lost cancellation lets a late retry run. | The first is reproduced: [bug 79](bug-79-limits-of-a-total-loss.md). The second is caveat 9. |
| A call that is sent by hand trades again. | Reproduced: [bug 105](bug-105-call-from-another-shard.md). |
| A leader's altered precondition goes unnoticed. A fork is deeper than 256 blocks. Most clocks are wrong. | Reproduced: [bug 80](bug-80-beyond-the-fault-model.md). |
| After a second loss, the time to replay from is too late. | Reproduced on real processes, run here: [bug 447](bug-447-second-loss-hides-the-first.md). |
| `kestrel recover` has "nothing to recover" while lost calls halt every chain. | Reproduced in a test, run here: [bug 445](bug-445-nothing-to-recover.md). |
| During a recovery, `kestrel orders` exits 0, and `kestrel cancel` calls an unsigned order signed. | Reproduced on real processes, run here: [bug 446](bug-446-partial-listing-exits-0.md). |
| A signer whose clock leaps a day forgets the treasury's payments. | Reproduced in a test, run here: [bug 448](bug-448-signers-clock-renews-the-cap.md). |
| On a socket, a lone call takes another request's error. | Reproduced in a test, run here: [bug 450](bug-450-repeated-error-on-a-socket.md). |
| `feeToSignAgain` leaves out the mark's gas. | Reproduced in a test, run here: [bug 451](bug-451-retry-without-the-marks-gas.md). |
| An `oco` member is `superseded` after a restore, though no member ran. | Refuted, by a trace of `go test ./internal/lab/dst -run 'TestSeeds$' -full 1 -slow 0.4 -seed 40 -seeds 1` at 08835e73. A member did run. Its client had used one key and revision for two contents, and only the second was in the set. A wallet ran the first, without a mark, and the stores lost it. The operator adopted that with `--other-call`, which confirmed the key that the stores held in the set. A lost revision that was in the set looks the same, and sparing the others would then close a position twice: `TestAKeyThatRanWithAnotherCallWinsItsSet`. |
| Listings show other teams' keys. | Refuted on real processes, run here. A token for `{t}a` listed an order that waited for `{t}hidden`, and saw no note. A read by key hid the name. By reading, only that read gets such notes, so a write's reply has none. |
| One endpoint changes an ended order's revert reason. | Fixed, with [two tests](one-endpoints-word.md). |
| One endpoint's fee or outcome shows while an order is `included`. | Reproduced: [bug 310](bug-310-included-on-one-endpoints-word.md). Whether it can still raise `orders_reverting` is not settled. |
| One endpoint's low balance lapses a carrier. | Not run. Since [bug 235](bug-235-balance-on-one-endpoints-word.md), the stores take no such balance. |
| A lost no-op ends an order with `rearm: 0`. | Reproduced: [bug 298](bug-298-lost-noop-as-nonce-taken.md). |
| An order shows a revision that did not run. | Reproduced: [bug 230](bug-230-failed-though-a-try-ran.md). |
| Two conflicting submissions of one revision share a mark. | Reproduced: [bug 1011](bug-1011-two-contents-share-a-mark.md). |
| Sound calls and stops end as `unincludable`, in the soaks and behind a stuck call. | Reproduced: [bug 232](bug-232-sound-calls-unincludable.md), [bug 246](bug-246-blip-behind-a-stuck-call.md). |
| A capped simulation confirms an order with no trade, also under the guard or in a bump. | Reproduced: [bug 222](bug-222-capped-simulations.md). A call that needs the last 32nd of `max_gas` is [bug 1009](bug-1009-a-cap-just-over-max-gas.md). |
| A source's bad bytes fail sound orders. | Refuted by the runs of [bug 247](bug-247-source-without-update.md): 40 of 40 confirm. |
| A top-up runs, and is never confirmed. | Reproduced: [bug 211](bug-211-leader-without-the-chain.md). |
| A new treasury key renews the cap. | Reproduced: [bug 240](bug-240-empty-signer-renews-the-cap.md). |
| `TestOnlyAHaltThatWasSeenIsCleared` once got 200 for 504. | Not settled. It passed 400 reruns then. |
| A postcondition's failure is called `precondition_failed`. `after_included` orders can run alone after a reorg. | Seen, and as the manual says. Neither has a number. |
| Calls are signed on a block older than `max_head_age`. | Reproduced: [bug 273](bug-273-old-block-after-a-pause.md). The guarantees allow one second more, for whole timestamps. |
| One call of 7,705 reached a node after its deadline. One record showed a changed `gas_limit`. | Not settled. |

## Clients

| Suspicion | Verdict |
|---|---|
| The provider retries after `nonce_taken`, takes another chain's `rpc`, and understates a member's fee. ethers dies while Kestrel is away. A rerun's simulation fails. A failed receipt moves. | All are [fixed](provider-against-a-wallet.md), the last with no test. See also [bug 302](bug-302-wait-for-a-taken-nonce.md). |
| Three runs of one job repeat a call. | Reproduced: [bug 372](bug-372-claim-of-a-refused-send.md). |
| `token add` keeps only its last `--prefix`. | Reproduced: [bug 274](bug-274-a-repeated-flag.md). |
| ethers mistakes a replaced call. | Refuted by its tester, with two bumps and with a no-op. |
| A step back of a shard's clock admits two senders. | Reproduced in a test, and fixed: [bug 461](bug-461-claims-by-the-clock.md). |
| A replay leaves out a job's `claim-` marks. | Reproduced on real processes, and fixed: [bug 462](bug-462-replay-without-claims.md). |
| The new client shows a first failure that version 6's client had retried. | Not settled. |
| After a restore, a receipt's `gasUsed` changes, or a failed receipt comes as a thrown send. | Seen, and not traced. |
| A tag's stream gets 410 when only another shard is restored. | Not settled. |
| Orders stayed open after a load with an upgrade and a restore. | Not settled. They may be the held ones of jobs that nobody reran. |
| A provider's send has no time limit. TypeScript rounds a revision above 2^53. Go's `Cancel(".")` is "unknown". An example ends in a stack trace. | Each was seen once, and not looked at again. |

## Gaps and waits

| Suspicion | Verdict |
|---|---|
| A carrier on Arbitrum got its no-op after 51 s. | Not settled. Six aimed runs did not repeat it, and [that clock is gone](wall-clock.md). |
| Lines pass 60 s on slow blocks, with hanging sends, behind quotas, or on a chain slower than its preset. | Reproduced: [bug 33](bug-33-no-trial-of-its-own.md), [bug 169](bug-169-most-sends-fail.md), [bug 214](bug-214-lines-behind-a-small-quota.md), [bug 260](bug-260-slower-than-its-preset.md). |
| Full chains leave gaps, a large carrier finds no room, and no-ops come early. | Reproduced: [bug 87](bug-87-model-chain-runs.md), [bug 340](bug-340-carriers-without-room.md), [bug 344](bug-344-a-new-holder-clears-too-soon.md). |
| A `max_fee` under the floor, or a revert that only relays see, blocks a lane on each try. | Reproduced: [bug 213](bug-213-max-fee-under-a-floor.md), [bug 188](bug-188-reverts-that-no-check-shows.md). |
| Nothing bounds `delayed` tries. | Reproduced behind relays: [bug 188](bug-188-reverts-that-no-check-shows.md). A flaky source or a quota as the cause is not settled. |
| A bystander rests after 16 `delayed` tries. | True, and [chosen](suspects.md). It has no number. |
| Nothing bounds what a lane signs by its quota. | Refuted for a steady quota, in [twelve runs](fence-within-means.md#orders-need-no-further-bound). One that collapses is not settled. |
| A direct trigger that differs in the lens fires a minute late. | Reproduced in a test, run here: [bug 453](bug-453-trigger-that-differs-in-the-lens.md). |
| An order whose check hangs holds its tag. | Reproduced in a test, run here: [bug 454](bug-454-unanswered-order-holds-its-tag.md). |
| A PKCS#11 call that never returns keeps its place. | Reproduced on a wrapped SoftHSM, run here: [bug 449](bug-449-hung-pkcs11-call.md). |
| A key that a signer cannot read blocks its reload. | Reproduced: [bug 430](bug-430-unread-key-holds-up-a-reload.md). |
| A stolen key blocks a recovery. | Reproduced: [bug 258](bug-258-retired-key-blocks-recovery.md). |
| Urgent orders are passed after an outage. | Reproduced: [bug 212](bug-212-passed-after-an-outage.md). The seeds on full 12 s blocks are not settled. |
| Failures in company count against an order. | Reproduced: [bug 251](bug-251-stops-in-company.md). Its page also admits that beside old lanes such an order does not ride alone. |
| A top-up waits for a payment that was never journaled. | Reproduced: [bug 272](bug-272-seeds-that-failed.md). |
| A dead chain or shard stops others. A webhook's keys hold each other up. A hopeless `max_fee` waits. | Reproduced: [bug 66](bug-66-dead-chain-and-shorter-chain.md), [bug 105](bug-105-call-from-another-shard.md), [bug 65](bug-65-refused-webhook-event.md), [bug 163](bug-163-hopeless-max-fee.md). |
| Small quotas delay orders, and triggers that need direct calls. | Reproduced: [bug 107](bug-107-reverts-beside-a-rate-limit.md), [bug 174](bug-174-a-tenth-of-a-quota.md), [bug 194](bug-194-sound-order-in-a-failing-burst.md). Two shards behind one small quota are not settled. |
| A skipped order pays for carriers without end. | Reproduced: [bug 231](bug-231-two-tries-one-max-fee.md). |
| One member's `max_fee` caps its carrier's bumps. | Not settled, as to whether the others suffer. |
| A version 6 carrier above `max_gas` gets no bump after the raise. | Not run. The page of [bug 245](bug-245-carriers-above-max-gas.md) admits it. |
| 1,929 orders waited with no quota. Others waited 82 s after a rate limit. Three runs of `r3-book` fell silent. | Not settled. |
| `gap-promise`, `paused-signer` and `poor-endpoint` each failed once. So did `TestGuardedShardedSeeds` 46 and 129, at 20e0399c. | Not settled. |
| Funds that are reserved for failing members delay sound stops. A guarded `oco` member waits behind a plain one. An order that names an empty key holds its tag. | Each was seen once. Not settled. |
| A guarded order with the top `gas_limit` and a condition is never carried. | Not run as such. Since [bug 245](bug-245-carriers-above-max-gas.md), a stop with all of `max_gas` trades. |
| An oracle that refuses prices newer than the block starves on 12 s blocks. | Not settled. |
| Overload moves leases, and causes elections. A reading walks every `ne` trigger. | Not settled. 400,000 such triggers delayed urgent orders by at most 0.9 s. |

## Fees, warnings and tools

| Suspicion | Verdict |
|---|---|
| Calls that are signed as a spike ends tip the whole ceiling. A cascade on Arbitrum paid nine times the ideal. | Seen, and not settled. |
| Carriers are bumped after their own time. Arbitrum adds 7,300 gas to a limit. | Seen, and not settled. |
| A transaction that is mined again counts twice in a key's pace. | True, by reading `notePace`. That it caused a top-up of 46 coins is not settled. |
| Arbitrum's rounding, or the floor for data, leaves a carrier short. | Refuted only by its tester's reading. The cap on a transaction is [bug 269](bug-269-margin-over-the-cap.md). |
| `no_relay`, `address_lacks_rights`, `orders_forbidden` and `orders_stalled` can be false. | Reproduced: [bug 271](bug-271-false-warnings.md). |
| With two endpoints, `kestrel guard` takes the higher fees. | Reproduced: [bug 326](bug-326-guard-sends-to-one-endpoint.md). |
| An `eta` is too long. | Reproduced: [bug 167](bug-167-quota-not-configured.md). |
| A `value` above the balance makes endpoints seem to lack `eth_simulateV1`. | Not settled. My one run showed nothing, since its policy refused the values. |
| `backup verify` reports damage just after a restore. | Reproduced on real processes, run here. Fixed: [bug 471](bug-471-verify-beside-a-new-base.md). |
| A repeated `recover resume` says that active chains are paused. | Reproduced on real processes, run here. Fixed: [bug 472](bug-472-repeated-resume.md). |
| Deleting the newest key takes 10 s. A second `guard` command fails beside an unmined one. `store replace` waits on a survivor's disk. | Each was seen once. Not settled. |

Blind spots of the judges are in [their own record](judges-without-excuses.md). Things that were merely never tried are not listed here.
