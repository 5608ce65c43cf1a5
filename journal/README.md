# Journal

One file for each [bug](#bugs) and each design decision: the problem, what was tried, the numbers, and the wrong guesses.
Figures here are as they were measured then. [docs/performance.md](../docs/performance.md) has today's.

## Start here

These ten explain most of the design. Read [the architecture](../docs/architecture.md) first, for its terms.

1. [The fence in front of the signature](fence-before-signature.md): why a paused executor cannot use a nonce twice.
2. [Tries](tries.md): how an order outlives a no-op, and still trades at most once.
3. [The wall clock](wall-clock.md): how a stuck nonce is cleared within 60 s.
4. [The store](store.md): why Kestrel has its own.
5. [The restart gate](restart-gate.md): why a store with an old disk loses no order.
6. [Two endpoints agree](endpoints-agree.md): why no RPC provider is believed alone.
7. [Marks](marks.md): how a recovery finds what a lost history sent.
8. [The guard](guard-contract.md): what a contract adds, and its gas.
9. [A cascade's distance from its floor](distance-from-the-floor.md): where the time goes, and why targets are missed.
10. [The simulation](simulation.md): how one seed tests the whole system.

## Decisions

| Area | Decision |
|---|---|
| Exactly once | [The fence in front of the signature](fence-before-signature.md), [one slot for a key](one-slot-per-key.md), [a no-op ends a try, and not its order](tries.md) |
| Store | [Which store](store.md), [the Raft log](raft-log.md), [catching up](catching-up.md), [the end of a stall of finality](end-of-a-stall.md), [the restart gate](restart-gate.md), [elections](elections.md), [writing the ledger behind](write-behind.md), [the key index](key-index.md), [the leader's lock](leader-lock.md), [the cost of an order under it](order-cost.md), [ten times the load, and the tails](tenfold.md), [its collapse and spikes](tenfold-spikes.md), [what a leader sends and receives](leader-traffic.md), [large blocks in parts](block-parts.md) |
| No single part is believed | [Agreed time](agreed-time.md), [two endpoints agree](endpoints-agree.md), [the endpoint core](endpoint-core.md), [the block that a check rests on](agreed-block.md), [what the ledger believes of a chain](believing-a-chain.md), [failures that are the order's own](own-failures.md), [a burst that fails alike](failing-kinds.md), [gas limits](gas-limits.md), [a condition is one stated call](stated-calls.md), [sweeping the triggers](trigger-sweep.md), [cheap triggers](cheap-triggers.md), [comparing files](comparing-files.md), [half-written files](half-written-files.md), [versions of settings](settings-versions.md), [a voter is one process](one-process-a-voter.md), [four of five](four-of-five.md) |
| Going back and forward | [Formats that can change](formats.md), [the upgrade to version 6](release-6-upgrade.md), [version 4, the window and typed halts](version-4.md), [witnesses](witnesses.md), [marks](marks.md), [keys that a recovery knows of](signing-keys.md), [backups](backup.md), [a backup's histories](backup-histories.md), [retention](retention.md), [the archive](archive.md), [bases in parts](bases-in-parts.md), [recovery](recovery.md), [a recovery's defaults](safe-recovery.md), [a recovery looks up](looking-up.md) |
| A full chain | [Our own lift of the base fee](own-lift.md), [how much to sign ahead](lane-depth.md), [where the tip comes from](tips.md), [the first offer](first-offer.md), [one decision for each slot](slot-decision.md), [when a call is given up](giving-up.md), [uneven orders and small balances](uneven-cascades.md), [fee limits, expiries and urgent orders](limits-in-a-cascade.md) |
| Lanes | [One clock for a stuck nonce](one-clock.md), [sixty seconds in five blocks](five-blocks.md), [private sending](private-sending.md), [batching](batching.md), [checking an order while it is being saved](early-handout.md), [the first fee cap](fee-cap.md), [following a chain](following.md), [leases](leases.md), [pools of executors, and revocation](pools.md), [a holder that falls silent](silent-holders.md), [a node that loses some of its links](lost-links.md), [counting raises](counting-raises.md), [slow reads](slow-reads.md), [checking a batch in a few calls](bundled-checks.md), [spending RPC calls](spending-calls.md), [one budget for each endpoint](one-budget.md), [the calls of a cascade](calls-of-a-cascade.md), [the cost of a check](cost-of-a-check.md), [what surrounds a plain order's calls](plain-overhead.md), [following a fast chain cheaply](cheap-following.md), [a cascade through an election and a reorg](following-a-reorg.md), [one judgement of health](judging-health.md), [overload](overload.md) |
| Chains | [Writing and reading JSON-RPC](rpc-codec.md), [choosing endpoints](rpc-endpoints.md), [real chains and providers](real-chains.md), [when Base and Arbitrum changed](todays-chains.md), [anvil](anvil.md), [the simulator](simulator.md), [model chains](model-chains.md) |
| Signers | [Batches](signer-batches.md), [keys on disk](signer-keystore.md), [keys in a KMS or an HSM](remote-keys.md), [the treasury](treasury.md) |
| API | [Parsing and the HTTP server](api-codec.md), [one description of the types](api-schema.md), [retries](api-retries.md), [webhooks](webhooks.md), [successors, forbidden orders and listings](rearm.md), [bytes that are fetched for a call](append.md), [a source verifies its own bytes](source-update.md), [one order after another, and finding any attempt](after.md) |
| On chain | [The guard's contract, and the lens](guard-contract.md), [how clients see guarded orders](guarded-orders-in-the-api.md), [filling, checking and signing carriers](carriers.md), [carriers in the ledger](carriers-in-the-ledger.md), [fewer bytes, less gas and fuller blocks](filling-blocks-with-carriers.md), [what else keeps blocks from being full](full-blocks.md), [how far a cascade is from its floor](distance-from-the-floor.md), [conditions that the venue enforces](enforced-conditions.md), [the guard in use](guard-in-use.md), [sources in carriers, and bugs 184 to 186](carried-sources.md), [tries that lapse, and bugs 178 to 181](lapsed-tries.md) |
| Adoption | [A provider for viem and ethers](eip-1193-provider.md), [the page and the dashboard](bug-164-the-page.md), [a manual that can be read](manual.md) |
| Evidence | [The audit](audit.md), [fault runs](fault-runs.md), [simulation](simulation.md), [judging carriers](judging-carriers.md), [a sweep of version 6](version-6-sweep.md) and [of its release](release-6-seeds.md), [simulating full chains and lasting faults](simulating-full-chains.md), [the model check](model-check.md), [the gate's model check](gate-model-check.md), [the independent check](independent-check.md), [the record of version 6](version-6-record.md) and [of its release](release-6-record.md), [checking changed judges](judges-checked.md) and [a second reading](second-reading-of-judges.md), [the soak](soak.md) and [its runs for version 6](release-6-soak.md), [the testers' old cases on version 6](release-6-cases.md), [separate machines](separate-machines.md), [a new user's trial of version 6](release-6-new-user.md) |
| The rules of version 7 | [Finish what is signed first](finish-first.md), [which tries are charged](blame.md), [an order is the sum of its tries](the-sum-of-tries.md), [one story on every route](routes-compared.md), [one endpoint's word](one-endpoints-word.md), [the provider against a wallet](provider-against-a-wallet.md), [the judges without their excuses](judges-without-excuses.md), [their second reading](judges-read-again.md), [the wall clock](wall-clock.md), [its second reading](wall-clock-read-again.md), [the mixes of faults](mixes.md), [how much a full chain takes](uptake.md), [where a charged call goes](suspects.md), [bumps beside slow endpoints](bumps-beside-slow-endpoints.md), [every wait ends](every-wait-ends.md), [no block from before the order](blocks-since-an-order.md), [the fence after a restart](restart-fence.md), [fuzzing the ledger](odd-logs.md), [promises that the manual contradicted](promises-settled.md), [the testers and the cost](version-7-checks.md), [a rule for reruns](rerun-rule.md) |
| Checks of version 7 | [The caveats of version 6's manual](caveats.md), [CI on a busy host](ci-on-a-busy-host.md), [a fence within its lane's means](fence-within-means.md), [the judges, read a third time](judges-read-a-third-time.md) and [a fourth](judges-read-a-fourth-time.md), [what Kestrel assumes of providers, checked](providers-checked.md), [suspicions and their verdicts](suspicions.md), [the audit's rule for a stop that has unfired](unfired-stops-in-the-audit.md), [urgent orders through faults, and bugs 204 and 205](urgent-orders-through-faults.md) |
| Version 8 | [Its formats](version-8.md), [watches in the ledger](watches-in-the-ledger.md), [suspensions](suspensions.md), [an order's story](an-orders-story.md), [changes through the page](page-that-acts.md), [watching a chain](watching-a-chain.md), [watches in a cascade](watches-in-a-cascade.md), [a job runs once](job-runs-once.md), [a used key does not start unasked](used-keys.md), [what the guard requires](guard-requirements.md), [the second guard, since deleted](second-guard.md), [a cascade bound by its providers' gas](provider-gas.md), [where a check's gas goes](gas-of-a-check.md), [a venue's word that it reverts without gas](declared-reverts.md), [halving what is refused or ignored](halving.md), [one member's trouble](one-members-trouble.md), [pacing carriers](pacing-carriers.md), [faults at the peak](faults-at-the-peak.md), [after an outage](after-an-outage.md), [learnt quotas](learnt-quotas.md), [blocked stops](blocked-stops.md), [benchmarks of orders as users send them](honest-benchmarks.md), [its judges, read by another](judges-read-for-version-8.md), [the cascade's figures](cascade-figures.md), [CI side by side](ci-side-by-side.md), [tests that failed by timing](racy-tests.md), [its promises, checked from outside](version-8-promises.md), [what has been checked](version-8-checks.md) |
| Version 9 | [Its formats](version-9.md), [its figures](version-9-figures.md), [where its time goes](where-the-time-goes-in-version-9.md), [a lift rests on no check](a-lift-rests-on-no-check.md), [one run until a trade](one-run-until-a-trade.md), [changes that repeat or skip trades](changes-that-repeat-or-skip.md), [its judges, read by another](judges-read-for-version-9.md) |
| Version 9's speed | [Plain orders' batches](plain-batches.md), [firing](firing.md), [the leader at 30,000 orders a second](leader-at-30000.md), [a mark for each batch](a-mark-for-each-batch.md), [why a check keeps its four runs](four-runs.md), [dealing checks by their gas](dealing-by-gas.md), [the ends of blocks](ends-of-blocks.md), [`R7` on quick blocks](r7-on-quick-blocks.md), [lapsed calls in a reorg](lapses-in-a-reorg.md), [three regions](three-regions.md) |
| The code | [The tree, its layers, and invariants in types](tree.md), [the store's layers](store-layers.md), [the product's size at version 4](size.md) and [at version 6](version-6-size.md) |
| Measuring | [The first release's figures](first-release-figures.md), [those of version 3](version-3-figures.md), [of version 4](version-4-figures.md) and [of version 5](version-5-figures.md), [those of version 6's release](release-6-figures.md), [those of version 8's](version-8-figures.md), [those of the other interfaces](interface-figures.md), [whether it is slower than version 3](no-worse-than-before.md), [the baseline](baseline.md), [real conditions](real-conditions.md), [Aave behind quotas](published-behind-quotas.md), [the other cases before the release](release-6-survey.md), [version 6 under them](guard-figures.md), [a cascade on a full chain](full-chain-figures.md), [what distrust costs](cost-of-distrust.md), [the roofline](roofline.md), [where the time goes](where-the-time-goes.md), [the benchmark's rig](benchmark-rig.md), [a cluster on one machine](local-cluster.md) |

## Bugs

Each has who found it, its cause, its fix and what that cost. The manual lists [those that are open](../docs/known-issues.md). Where one of these undoes a decision above, it is the later word.

| Bug | Subject |
|---|---|
| [1](bug-01-lost-checkpoint.md) | A failed checkpoint made a store forget keys |
| [2](bug-02-lane-started-after-rollback.md) | After `recover begin`, a lane that was newer than the kept state counted as watched |
| [3](bug-03-order-after-its-call.md) | An order that came after an outside transaction had made its call was not held |
| [4](bug-04-other-call-oco.md) | `adopt --other-call` left the `oco` set open |
| [5](bug-05-restart-after-leap.md) | A store that restarted just after a leap diverged, and two such stores stopped all three |
| [6](bug-06-repeated-attempt.md) | Two attempts with one hash stopped a store, and its backup could not be restored |
| [7](bug-07-ledger-panics.md) | A bad report, or an illegal change, stopped every store at each replay |
| [8](bug-08-adoption-ignores-signer.md) | Adoption ignored `signer` |
| [9](bug-09-recovery-guesses.md) | A recovery guessed, with no flag |
| [10](bug-10-gateway-says-not-saved.md) | Behind a gateway, clients said "nothing was saved" of orders that ran |
| [11](bug-11-fills-posted-twice.md) | After a restore, fills were posted again under new webhook IDs |
| [12](bug-12-late-prefix-cancel.md) | A late try of a cancellation by prefix cancelled later orders |
| [13](bug-13-pause-sent-calls.md) | A paused chain sent calls again |
| [14](bug-14-resume-lifts-too-much.md) | `recover resume` lifted the halt of a stolen key, and traded through a lost pause |
| [15](bug-15-old-build-let-in.md) | An old executor got into a raised shard |
| [16](bug-16-confined-token-and-tags.md) | A confined token reached outside its prefix through tags |
| [17](bug-17-cut-files-widen-rights.md) | A file that was cut short widened a right |
| [18](bug-18-echoed-secrets.md) | Echoed credentials reached logs, status and clients |
| [19](bug-19-removed-token-lingers.md) | A removed token's open requests went on |
| [20](bug-20-one-token-fills-a-shard.md) | One token could fill a shard, and some orders passed both bounds |
| [21](bug-21-large-results.md) | Triggers with large results used up the executors' memory |
| [22](bug-22-readers-of-a-large-order.md) | Readers of one large order stopped a shard |
| [23](bug-23-gas-limit-under-the-floor.md) | Orders with too low a gas limit jammed every lane |
| [24](bug-24-one-endpoint-believed-alone.md) | One endpoint was believed alone once the other was late |
| [25](bug-25-endpoints-in-turn.md) | For 5 s after one endpoint mended, the other was believed alone |
| [26](bug-26-finality-that-stands-still.md) | While a chain finalized nothing, the wrong endpoint confirmed orders |
| [27](bug-27-stale-head.md) | A check rested on a head that the endpoints had left |
| [28](bug-28-bundles.md) | A bundle changed what a call saw |
| [29](bug-29-base-fee-of-conditions.md) | Conditions read a base fee of zero |
| [30](bug-30-lane-ahead-of-the-store.md) | A lane saw a reorg before the store, and acted on a reason that was gone |
| [31](bug-31-after-and-reorgs.md) | A reorg ran an order without its prerequisite |
| [32](bug-32-time-without-a-chance.md) | Time in which Kestrel could not act counted towards a no-op |
| [33](bug-33-no-trial-of-its-own.md) | Sound calls were given up with no trial of their own |
| [34](bug-34-gas-limit-too-low.md) | Orders confirmed with no trade, on a gas limit that was too low |
| [35](bug-35-tip-floor.md) | The miners' floor was learnt too late, or climbed to the ceiling |
| [36](bug-36-poor-senders-revert.md) | Low balances failed sound orders as `simulation_reverted` |
| [37](bug-37-few-keepers.md) | Orders were lost where few addresses may make a call |
| [38](bug-38-source-fails-orders.md) | A source's fault failed sound orders |
| [39](bug-39-false-exclusive-stays-live.md) | An exclusive order with a false precondition stayed live |
| [40](bug-40-unconfirmed-failures.md) | A failed check was never confirmed, so its order stayed live |
| [41](bug-41-signed-stop-gone.md) | A signed stop was gone for good after a passing trouble |
| [42](bug-42-fee-paid.md) | `fee_paid` was one endpoint's word, and passes `max_fee` on the OP Stack |
| [43](bug-43-held-by-another-order.md) | A signed order is lost through another order |
| [44](bug-44-late-resume.md) | A delayed change without a version could undo a later pause |
| [45](bug-45-mistyped-keys.md) | A mistyped key looked like a cancellation, and a mistyped `after` waited in silence |
| [46](bug-46-refused-in-unknown-words.md) | A call that nodes refused in unknown words kept its nonce |
| [47](bug-47-gaps-without-a-bound.md) | Gaps with no bound |
| [48](bug-48-slow-reads.md) | Slow reads kept other orders from running |
| [49](bug-49-blind-stops.md) | Stops on a source went blind |
| [50](bug-50-blind-after-an-outage.md) | Stops stayed blind for minutes after an outage |
| [51](bug-51-endpoint-without-a-pool.md) | One endpoint without a pool stopped the chain |
| [52](bug-52-stray-errors.md) | Stray errors were learnt as limits |
| [53](bug-53-exclusive-turns.md) | A tag's exclusive orders ran out of order, or starved |
| [54](bug-54-revisions-stall-chain.md) | One trader's revisions held up everybody |
| [55](bug-55-unreadable-checks-starve.md) | Orders whose checks cannot be read starved all later ones |
| [56](bug-56-urgent-orders-wait.md) | Urgent orders waited for a lane that could not serve them |
| [57](bug-57-paid-noops-under-overload.md) | Under overload, a third of what was mined was no-ops |
| [58](bug-58-key-stores.md) | A key store's passing trouble stopped signing |
| [59](bug-59-hanging-read-on-the-leader.md) | One hanging read on the leader stopped the shard |
| [60](bug-60-bad-heirs.md) | A leader handed over to voters that could not lead |
| [61](bug-61-four-behind-the-gate.md) | Four sound stores stayed behind the gate |
| [62](bug-62-long-commands.md) | One command or read held the shard for seconds |
| [63](bug-63-restore-hangs.md) | A restore on new hosts served nothing, and a stalled download hung |
| [64](bug-64-slow-link.md) | On a slow link neither client finished a batch or a page |
| [65](bug-65-refused-webhook-event.md) | One refused event held back every other key of its shard |
| [66](bug-66-dead-chain-and-shorter-chain.md) | One dead chain after a restart, and a reorg to a shorter chain |
| [67](bug-67-starved-leases.md) | Under starved CPUs, leases moved without end |
| [68](bug-68-false-health.md) | Status said healthy when the stores were not |
| [69](bug-69-retired-status.md) | Status stayed degraded after a key was retired or a chain deleted |
| [70](bug-70-two-replacements.md) | Two replacements at once barred a new store's name |
| [71](bug-71-rearm-room-and-deadline.md) | No room for a successor, a restarted deadline, and an untrue wait |
| [72](bug-72-abandoned-orders-sent.md) | The Go client went on sending orders whose callers had given up |
| [73](bug-73-small-wrong-answers.md) | Six small wrong answers |
| [74](bug-74-slow-source-delays-others.md) | A slow source delayed the orders of other sources |
| [75](bug-75-untrue-page.md) | The operators' page showed untrue things |
| [76](bug-76-pages-that-disagreed.md) | Pages of the manual contradicted each other |
| [77](bug-77-chance-and-sequencers.md) | What chance, or a sequencer, can still cost |
| [78](bug-78-after-the-signature.md) | What a check cannot promise after the signature |
| [79](bug-79-limits-of-a-total-loss.md) | What is lost when every disk is |
| [80](bug-80-beyond-the-fault-model.md) | A reorg of a final block, a sole endpoint, and wrong clocks |
| [81](bug-81-limits-of-security.md) | Limits of security |
| [82](bug-82-real-chains-and-balancers.md) | Cases of real chains, and balancers with a node on a lost fork |
| [83](bug-83-lenient-simulation.md) | The simulation was kinder than the world |
| [84](bug-84-excused-gaps.md) | The audit and `gap-promise` excuse too much |
| [85](bug-85-lenient-soak.md) | The soak's judge excused failures that it had found |
| [86](bug-86-unnoticed-safeguards.md) | Fault runs do not notice the loss of two safeguards |
| [87](bug-87-model-chain-runs.md) | Runs on model chains fail or are eased, and CI makes few |
| [88](bug-88-empty-manifest.md) | An idle store gave out a state with an empty manifest |
| [89](bug-89-in-turn-by-alphabet.md) | `adopt --in-turn` chose among equal orders by the alphabet |
| [90](bug-90-prefix-cancel-in-recovery.md) | During a recovery, a cancellation by prefix said that nothing would execute |
| [91](bug-91-replay-with-old-history.md) | After a second restore, a replay brought cancelled stops back |
| [92](bug-92-rearmed-in-lost-history.md) | A stop that was rearmed in the lost history |
| [93](bug-93-unwatched-backup.md) | The backup could not be restored, under healthy |
| [94](bug-94-misread-configuration.md) | Four ways in which the configuration was misread |
| [95](bug-95-blip-beside-stale-source.md) | Beside a stale source, a passing false precondition failed sound orders |
| [96](bug-96-adoption-posted-twice.md) | A key that was adopted before its replay was confirmed twice |
| [97](bug-97-expired-replay.md) | After a restore, a stop waited for ever for an entry that had expired |
| [98](bug-98-unlocked-data-directory.md) | Nothing locked a store's data directory |
| [99](bug-99-readyz-and-one-shard.md) | One shard's outage made every executor unready |
| [100](bug-100-hung-handshakes.md) | Hung TLS handshakes blinded a source's stops for good |
| [101](bug-101-stalled-log-reader.md) | A full log pipe stopped the leader, and with it the shard |
| [102](bug-102-room-for-trigger-calls.md) | One tag could fill the room for trigger calls |
| [103](bug-103-rate-limited-receiver.md) | A receiver behind a rate limit got mostly repeats |
| [104](bug-104-warning-of-a-former-follower.md) | A former follower kept `endpoints_disagree` for good |
| [105](bug-105-call-from-another-shard.md) | A call that was sent by hand from another shard's address held no order |
| [106](bug-106-replaced-terms.md) | After a restore, a stop was ended by terms that a lost revision had replaced |
| [107](bug-107-reverts-beside-a-rate-limit.md) | Beside a rate limit, reverting orders starved sound ones |
| [108](bug-108-checks-that-use-up-a-quota.md) | Checks that were too large for a quota used it all up |
| [109](bug-109-base-in-the-wrong-series.md) | A base of another history spoilt a series |
| [110](bug-110-a-failed-source-starves-others.md) | Orders that waited for a source starved all others |
| [111](bug-111-stops-behind-a-stale-source.md) | A stale source blocked fired stops under `healthy` |
| [112](bug-112-aged-trigger.md) | A stop whose pinned price had aged blocked its lane for 25 s |
| [113](bug-113-a-stale-source-blames-an-address.md) | A stale source raised `address_lacks_rights` |
| [114](bug-114-key-without-a-lane.md) | A recovery ignored a key for which the restored ledger had no lane |
| [115](bug-115-mistyped-adoption.md) | A mistyped key in an adoption made the right key trade twice |
| [116](bug-116-undone-outside-nonce.md) | A reorg of a final block that drops an outside transaction stops its lane |
| [117](bug-117-doom-on-an-undone-order.md) | A failed check counted while an undone order of its tag was not final again |
| [118](bug-118-shards-outbid-each-other.md) | Two shards bid each other up to the ceiling for a block's room |
| [119](bug-119-by-hand-ahead-of-the-follower.md) | A stop that fired while the follower caught up repeated a call that was sent by hand |
| [120](bug-120-long-prefix-cancel.md) | A long cancellation by prefix is never answered |
| [121](bug-121-behind-on-an-orphan.md) | An endpoint that was behind on an orphan halted the chain |
| [122](bug-122-slow-checks-never-sent.md) | A call whose checks took over a second was signed and never sent |
| [123](bug-123-forbidden-order-in-a-replay.md) | A 403 for one order kept a replay from ever finishing |
| [124](bug-124-adoption-file-separators.md) | The adoption file could not have semicolons or tabs |
| [125](bug-125-upgrade-shuts-out-the-backup.md) | An upgrade shut out a backup of the old build |
| [126](bug-126-example-did-not-exit.md) | An example did not exit |
| [127](bug-127-replay-hid-a-revision.md) | A replay hid the revision that had run |
| [128](bug-128-confirmed-noop.md) | A no-op without an order could end as `confirmed` |
| [129](bug-129-stale-report-after-an-election.md) | A new leader took a silent store's last report for a fresh one |
| [130](bug-130-resume-advised-too-soon.md) | `kestrel recover` called `resume` safe beside an unwatched lane |
| [131](bug-131-misdated-stop.md) | A stop that a wrong clock had dated skipped its trigger for hours |
| [132](bug-132-no-ops-in-turn.md) | Calls of one tag that waited for one another got their no-ops in turn |
| [133](bug-133-revision-hides-a-time.md) | A replayed revision hid the time of the one that ran |
| [134](bug-134-resume-during-a-replay.md) | A resume in the middle of a replay saves its later orders first |
| [135](bug-135-slow-shard-beside-a-recovery.md) | Beside a recovery, a cancellation by prefix left a slow shard out |
| [136](bug-136-resting-trigger-reads-its-sender.md) | A resting trigger that begins to read its sender makes honest endpoints disagree |
| [137](bug-137-odd-refusals-of-overrides.md) | Some ways of refusing overrides hold every condition |
| [138](bug-138-paired-by-a-guess.md) | `adopt` by key can give equal orders each other's transactions |
| [139](bug-139-exclusive-behind-a-noop.md) | An exclusive order is signed behind a no-op or a revert that a reorg turns into a trade |
| [140](bug-140-triggers-use-up-the-quota.md) | Resting triggers that want more than the quota stop all signing |
| [141](bug-141-late-by-chance.md) | Endpoints with a tail of latency fill the quarantine of slow orders |
| [142](bug-142-just-under-the-ceiling.md) | Just under the fee ceiling, orders wait although blocks are nearly empty |
| [144](bug-144-one-vote-a-host.md) | Two URLs of one provider made a quorum, and other faults of URLs, pushes and connections |
| [148](bug-148-outage-reorders-a-tag.md) | An outage swapped a tag's exclusive orders |
| [153](bug-153-what-a-token-may-send.md) | A bot's token used an owner key, and malformed signatures loaded as other selectors |
| [163](bug-163-hopeless-max-fee.md) | A hopeless `max_fee` waits |
| [164](bug-164-the-page.md) | What the page lost or never showed |
| [165](bug-165-tip-over-the-ceiling.md) | A least tip between the two ceilings costs sound calls their tries |
| [166](bug-166-bidding-for-bytes.md) | Lanes outbid each other for blocks that are full of bytes |
| [167](bug-167-quota-not-configured.md) | A quota that is not configured was found slowly |
| [168](bug-168-raise-without-a-chance.md) | An order that expires before any block raises the tip |
| [169](bug-169-most-sends-fail.md) | A gap can pass 60 s while most sends fail |
| [170](bug-170-sweep-swamps-an-endpoint.md) | The sweep swamped a slow endpoint |
| [171](bug-171-carrier-on-a-dead-lane.md) | A carrier on a dead lane holds its members |
| [172](bug-172-outgrown-and-unaffordable.md) | A call that outgrew its gas limit held its lane for ever |
| [173](bug-173-unread-pool.md) | A rollback went unnoticed beside an endpoint that was out of quota |
| [174](bug-174-a-tenth-of-a-quota.md) | A tenth of a quota carries far under a tenth of the orders |
| [175](bug-175-third-endpoint-gets-no-send.md) | A sound third endpoint never got a send that two others lost |
| [176](bug-176-skips-without-rest.md) | An order that is always skipped never rests where finality is quick |
| [177](bug-177-second-call-ignored.md) | Guarded orders are confirmed with no trade at a venue that ignores a second call |
| [182](bug-182-resend-without-a-trial.md) | A lost call was sent again with an untried gas limit |
| [183](bug-183-line-of-refused-calls.md) | A line of refused calls outlasted 60 s on slow blocks |
| [187, 189 to 191](private-sending.md#what-an-independent-tester-found) | Reverts and refused cancellations blocked private lanes, a no-op came early, and two warnings misled |
| [188](bug-188-reverts-that-no-check-shows.md) | Behind relays, a revert that no check shows blocks its lane |
| [192](bug-192-held-for-a-late-revision.md) | An expired order was held for a revision that came too late |
| [193](bug-193-a-move-changes-a-meaning.md) | Moving a contract changed what its open orders meant |
| [194](bug-194-sound-order-in-a-failing-burst.md) | A sound order waits in a burst that fails |
| [195, 197](bug-195-carried-out-of-priority.md) | Guarded orders are carried out of priority |
| [196](bug-196-shorter-chain-on-slow-blocks.md) | A shorter chain was followed late on slow blocks |
| [198, 200](bug-198-a-move-outlasts-its-follower.md) | Crossed positions waited for a new follower to read the whole book |
| [199](bug-199-a-deleted-update-call.md) | A stop traded at an old price once its update call was deleted |
| [201](bug-201-cancelled-hides-nonce-taken.md) | "Cancelled" hid a taken nonce |
| [202](bug-202-fields-of-another-revision.md) | An order showed the fields of another revision |
| [203](bug-203-a-top-up-overlooked.md) | A new leader overlooked an open top-up |
| [204, 205](urgent-orders-through-faults.md) | Urgent orders were passed, and waited for a read of an orphaned head |
| [206](bug-206-offer-climbs-behind-gaps.md) | The offer doubled after each stuck call |
| [207](bug-207-a-repair-waits-for-spare-quota.md) | A signed call that failed its check waited for spare quota |
| [209](bug-209-a-line-starts-again.md) | A few failed sends restarted the clock of a line |
| [210](bug-210-refused-noop-never-raised.md) | A no-op that nodes had refused was never raised |
| [211](bug-211-leader-without-the-chain.md) | A leader whose file lacks a chain makes no top-ups there |
| [212](bug-212-passed-after-an-outage.md) | An urgent order is passed after an outage |
| [213](bug-213-max-fee-under-a-floor.md) | A `max_fee` under the miners' floor blocks a lane on each try |
| [214](bug-214-lines-behind-a-small-quota.md) | Behind a small quota, lines of stuck calls pass 60 s |
| [215](bug-215-rollback-beside-a-down-endpoint.md) | Keys traded twice after a rollback, beside an endpoint that was down |
| [216](bug-216-receipt-read-again.md) | viem reported success for an order that failed |
| [217](bug-217-getters-dropped.md) | The TypeScript client dropped a class's getters, so a stop sold at once |
| [218](bug-218-rerun-repeats-a-failed-call.md) | A rerun made a failed call again, so a script with a fallback traded twice |
| [219](bug-219-unknown-shown-as-revert.md) | viem called an unknown outcome a revert |
| [220](bug-220-wait-failed-exits-0.md) | `--wait failed` exited 0 for an order that had traded |
| [221](bug-221-sends-out-of-order.md) | The provider ran a script's sends in reverse |
| [222](bug-222-capped-simulations.md) | Orders were confirmed with no trade where nodes cap a simulation's gas |
| [223](bug-223-resend-on-one-endpoints-word.md) | One wrong endpoint had calls sent again on a false precondition |
| [224](bug-224-dropped-member.md) | A stop was signed on the work of a member that was then dropped |
| [225](bug-225-reverting-condition.md) | A guarded order whose condition reverts did not fail, and traded later |
| [226](bug-226-refused-refund.md) | A delegated key's refused refund kept an order alive |
| [227](bug-227-bumped-after-its-last-revert.md) | An order that had used up `retry_reverts` traded |
| [228](bug-228-cancelled-after-expiry.md) | An order that had expired got no no-op for its cancellation, and traded |
| [229](bug-229-lost-skip-tried-again.md) | After a restore, a guarded order got a try that its terms forbid |
| [230](bug-230-failed-though-a-try-ran.md) | After a final block's reorg, a guarded order that had traded ended `failed` |
| [231](bug-231-two-tries-one-max-fee.md) | Two open tries spent 174% of `max_fee` |
| [232](bug-232-sound-calls-unincludable.md) | Sound calls ended as `unincludable` after a reorg behind a full quota |
| [233](bug-233-acknowledged-after-refusal.md) | A relay's outage ended sound orders, if it acknowledged repeats |
| [234](bug-234-wrong-receipt-believed-again.md) | One wrong receipt stopped a chain's orders from ending |
| [235](bug-235-balance-on-one-endpoints-word.md) | One endpoint's old balance made the treasury pay again and again |
| [236](bug-236-one-deposit-draws-the-cap.md) | One order with a value made the next burst draw most of the daily cap |
| [237](bug-237-prefix-cancels-top-ups.md) | A submit token cancelled top-ups by prefix |
| [238](bug-238-revisions-take-room.md) | Revisions let one token take all of a chain's room for triggers |
| [239](bug-239-new-guard-lists-stolen-key.md) | Beside one lagging endpoint, a new guard listed a stolen key |
| [240](bug-240-empty-signer-renews-the-cap.md) | An empty disk, a restore or a new key renewed the treasury's daily cap |
| [241](bug-241-rpc-password.md) | The provider's `rpc` never worked with a password, and its errors showed it |
| [242](bug-242-half-paused.md) | `status` said "paused" while the chain traded |
| [243](bug-243-member-logs.md) | A member's receipt had logs that were not its own |
| [244](bug-244-undone-fill-not-told.md) | A webhook heard of a guarded fill, and never that a reorg undid it |
| [245](bug-245-carriers-above-max-gas.md) | Signers signed carriers above `max_gas` |
| [246](bug-246-blip-behind-a-stuck-call.md) | Stops behind a stuck call were given up on one false reading |
| [247](bug-247-source-without-update.md) | Beside a source with no update call, a refused order traded later |
| [248](bug-248-imported-key-serves-all.md) | An imported key lent its rights to every submit token |
| [249](bug-249-teams-share-a-tag.md) | A confined token's stops made another token's exclusive order expire |
| [250](bug-250-one-feed-lost.md) | A stop did not fire beside one bad adapter |
| [251](bug-251-stops-in-company.md) | Stops that failed only in company traded one every 5 s |
| [252](bug-252-urgent-order-locks-its-tag.md) | An urgent exclusive order and the one before it waited for each other |
| [253](bug-253-second-exit-waits.md) | A second exclusive exit waits for its entry's finality |
| [254](bug-254-unaffordable-order.md) | An exclusive order that no key could pay for held up its tag's stop |
| [255](bug-255-plain-exit-deadline.md) | A plain exit kept its deadline behind a guarded entry |
| [256](bug-256-lone-block-stops-an-idle-chain.md) | A block that one endpoint showed stopped an idle chain for good |
| [257](bug-257-endless-illegal-change.md) | After a final block's reorg, one order halted every chain for good |
| [258](bug-258-retired-key-blocks-recovery.md) | A recovery cannot end while a retired key is in use elsewhere |
| [259](bug-259-min-block-stalls-the-shard.md) | Stops that waited for `min_block` stalled every chain of their shard |
| [260](bug-260-slower-than-its-preset.md) | A chain that is slower than its preset breaks the 60 s |
| [261](bug-261-a-stuck-lane-shows-healthy.md) | After a failover, a pause or a fee spike, a stuck lane took new orders |
| [262](bug-262-stream-with-a-shard-down.md) | While one shard was down, no stream showed the other's fills |
| [263](bug-263-reads-without-retries.md) | One lost read hung viem, and one 429 killed ethers |
| [264](bug-264-learnt-limit-shown.md) | A full endpoint was shown as 1% used |
| [265](bug-265-funds-and-health-lag.md) | The figures for funds and health were too hopeful |
| [266](bug-266-earlier-carrier-on-the-page.md) | The page showed a stuck carrier as confirmed |
| [267](bug-267-rollback-gives-no-time.md) | After a rollback, `kestrel recover` gives no time to replay from |
| [268](bug-268-endpoints-that-take-no-arrays.md) | Sends stop at an endpoint that takes no JSON arrays |
| [269](bug-269-margin-over-the-cap.md) | A margin took a gas limit over the chain's cap |
| [270](bug-270-no-suggested-tip.md) | Without `eth_maxPriorityFeePerGas`, the first orders wait many blocks |
| [271](bug-271-false-warnings.md) | Five false warnings |
| [272](bug-272-seeds-that-failed.md) | Seeds that failed at the release of version 6 |
| [273](bug-273-old-block-after-a-pause.md) | Executors that woke signed on a block that was 8 s old |
| [274](bug-274-a-repeated-flag.md) | A flag that was given twice lost its first value |
| [275](bug-275-slow-clock-signs-on-old-blocks.md) | An executor whose clock was behind signed on old blocks |
| [276](bug-276-cancel-of-a-slash-key.md) | Cancelling `K/2` cancelled the live stop `K` |
| [277](bug-277-default-rearm-conflicts.md) | A repeat with `rearm: 3` spelt out was a conflict |
| [278](bug-278-new-stops-hide-a-dead-adapter.md) | New stops hid a dead adapter |
| [279](bug-279-dead-kms-connection.md) | Nothing was signed after a connection to the KMS died silently |
| [280](bug-280-outvoted-token-file.md) | One executor with an older token file refused a valid token for good |
| [281](bug-281-rerun-from-another-sender.md) | A job that was rerun from another sender traded again |
| [282](bug-282-old-webhook-url.md) | One host with a webhook's old URL took all its events |
| [283](bug-283-resend-beside-a-dead-adapter.md) | A signed call beside one dead adapter took its whole line with it |
| [284](bug-284-disputed-time-left-a-gap.md) | A dispute of the stores' clocks left a gap open |
| [285](bug-285-a-kept-lane-as-scout.md) | Beside a treasury, an order stayed with a dead adapter |
| [286](bug-286-leader-in-a-partial-partition.md) | In a partial partition, a leader that can sign nothing keeps the lead |
| [287](bug-287-a-socket-one-reply-behind.md) | One repeated reply left a socket answering the request before |
| [288](bug-288-treasury-hides-dead-lanes.md) | An idle treasury made a dead chain look healthy |
| [289](bug-289-top-ups-behind-unfunded-calls.md) | Keys that ran dry in a backlog were never topped up |
| [290](bug-290-top-up-pays-a-halted-key.md) | A signed top-up was sent again to a key that had been halted as stolen |
| [291](bug-291-old-revisions-revert.md) | The lost revert of an earlier revision ended a live stop |
| [292](bug-292-replayed-revision-dropped.md) | A recovery refused a replayed revision, and failed the stop under its old terms |
| [293](bug-293-trailing-in-a-recovery.md) | A stop that was trailed during a recovery stayed held |
| [294](bug-294-replayed-min-block.md) | A replayed revision kept the old one's `min_block` |
| [295](bug-295-lost-tries-fees.md) | After a restore, `fee_paid` fell to that of the last try |
| [296](bug-296-lost-bump-by-hash.md) | An order that a lost fee bump confirmed was not found by that hash |
| [297](bug-297-new-webhook-hears-of-no-loss.md) | A webhook that was newer than the restored state got no `events.lost` |
| [298](bug-298-lost-noop-as-nonce-taken.md) | After a restore, Kestrel's own no-op was reported as an outsider's |
| [299](bug-299-steady-source.md) | A steady source kept a failing order alive |
| [301](bug-301-older-client-reruns.md) | Version 6's client repeats a job that a newer one ran |
| [302](bug-302-wait-for-a-taken-nonce.md) | The provider's wait for a call whose nonce was taken does not end |
| [303](bug-303-clients-in-a-recovery.md) | Three faults of the clients |
| [310](bug-310-included-on-one-endpoints-word.md) | An `included` order could show one endpoint's false outcome |
| [311](bug-311-resend-beside-a-very-slow-endpoint.md) | A lost call waits beside a very slow endpoint |
| [320](bug-320-undone-order-ends-as-delayed.md) | After a final block's reorg, an order without `once` can end as `delayed` |
| [321](bug-321-dead-endpoint-after-a-restart.md) | After a total restart, one dead endpoint of three stops a shard |
| [322](bug-322-moved-behind-relays.md) | Behind relays, a move to the guard disarmed every resting stop |
| [323](bug-323-gas-limit-off-the-guard.md) | A move off the guard took 21,000 gas from an open order's call |
| [324](bug-324-bump-after-a-move.md) | After a move, signers refused to bump a signed carrier |
| [325](bug-325-guard-exits-1-after-paying.md) | `guard call` exited 1 for a payment that it had made |
| [326](bug-326-guard-sends-to-one-endpoint.md) | One bad endpoint of three kept a stolen key a keeper |
| [327](bug-327-only-named-keys.md) | `status` was healthy while no resting stop could be sent |
| [328](bug-328-verify-misses-lost-objects.md) | `backup verify` passed a backup that `restore` refused |
| [329](bug-329-rerun-after-a-restore.md) | After a restore, a job's rerun makes a call that had failed |
| [330](bug-330-provider-waits-after-a-recovery.md) | After a recovery, a running script waited for ever |
| [331](bug-331-brief-spikes.md) | Brief fee spikes restarted a stuck nonce's clock |
| [332](bug-332-flaky-relays.md) | A relay's stray errors passed for an outage |
| [333](bug-333-no-bump-and-no-noop.md) | Beside a slow endpoint, a call got neither a bump nor a no-op |
| [334](bug-334-skipped-stop-passes-urgent.md) | A skipped stop kept passing its tag's urgent order |
| [335](bug-335-reserve-that-came-back.md) | A stop slept though its max_fee was free again |
| [336](bug-336-thrifty-order-holds-its-tag.md) | An order that its own limits kept out held its tag |
| [337](bug-337-one-dry-key-stops-the-chain.md) | Behind a quota, one dry key stopped its chain's normal orders |
| [338](bug-338-fence-behind-a-quota.md) | Behind a small quota, a restart's fence stops its chain for minutes |
| [339](bug-339-a-relays-outage-costs-a-try.md) | A relay's outage can still cost a sound order its try |
| [340](bug-340-carriers-without-room.md) | A large carrier may find no room on a full chain |
| [341](bug-341-brief-outages-count.md) | An outage uses up a line's time, and costs sound calls their tries |
| [342](bug-342-a-few-stuck-calls-cost-a-line.md) | Two or three stuck calls cost the sound ones behind them their tries |
| [343](bug-343-pools-that-keep-forgetting.md) | A line is late while pools keep losing its no-ops |
| [344](bug-344-a-new-holder-clears-too-soon.md) | After a change of holder, one stuck call costs sound ones their tries |
| [345](bug-345-blamed-without-a-turn.md) | A call whose sends hung was blamed after a second as the first |
| [346](bug-346-a-first-cascade.md) | A first cascade can sign more than blocks take in 60 s |
| [350](bug-350-one-lane-holds-up-a-restart.md) | After a power cut, one bad lane holds up its chain |
| [351](bug-351-version-6-behind-relays.md) | A rollback to a version 6 state doubled keys behind relays |
| [352](bug-352-rollback-into-a-recovery.md) | A rollback into a fenced recovery doubled keys |
| [353](bug-353-fence-drains-keys.md) | A restart's fence drained healthy keys |
| [354](bug-354-cursors-after-a-rollback-into-a-recovery.md) | A rollback into a recovery leaves old cursors valid |
| [355](bug-355-holder-that-could-not-go.md) | An order that could not go held its tag for a finality |
| [356](bug-356-work-by-the-size-of-the-book.md) | More work that grew with the book |
| [357](bug-357-turn-after-a-reorg.md) | After a reorg, a guarded tag waits for the finality of a success |
| [358](bug-358-crowd-that-its-limits-keep-out.md) | Orders that their own limits keep out delay sound ones behind a quota |
| [365](bug-365-a-simulation-is-not-remembered.md) | A rerun makes a call whose simulation had reverted |
| [370](bug-370-simulation-of-a-second-send.md) | A rerun traded again, if a call had run on its second send |
| [371](bug-371-simulation-of-a-live-order.md) | A simulation said "reverted" of a call whose order was live |
| [372](bug-372-claim-of-a-refused-send.md) | A call that was never saved was "already sent" for good |
| [373](bug-373-value-through-the-guard.md) | ethers could not make a payable call through the guard |
| [374](bug-374-wait-ends-in-an-outage.md) | viem's wait threw while Kestrel was away |
| [375](bug-375-rollback-that-no-chain-shows.md) | Until a chain shows a rollback of every disk, a cancelled stop can fire |
| [376](bug-376-chain-that-had-not-started.md) | A rollback to before a known chain had started goes unnoticed |
| [377](bug-377-false-halt-of-a-new-chain.md) | A new chain halts for a restart that is long over |
| [385](bug-385-a-price-between-the-ceilings.md) | A price between the two ceilings costs every signed call its try |
| [386](bug-386-blocks-slower-than-20-seconds.md) | With blocks slower than 20 s, a gap can pass 60 s |
| [387](bug-387-a-fence-larger-than-its-blocks.md) | A fence signed more no-ops than blocks take in 60 s |
| [395](bug-395-a-held-stops-revision.md) | A held order's revision was checked on a block from before it |
| [405](bug-405-rate-limits-in-other-forms.md) | Two providers' rate limits were not known as such |
| [406](bug-406-a-fill-told-twice.md) | A fill was told twice, under two webhook IDs |
| [407](bug-407-webhook-ids-after-a-recovery.md) | After a recovery, some webhook events get new IDs |
| [408](bug-408-simulation-after-a-restore.md) | After a restore, a job that simulates could not be finished |
| [409](bug-409-a-dead-runs-failure.md) | A dead run's passing error became permanent |
| [415](bug-415-a-replaced-revision-was-bumped.md) | A guarded stop traded at a price that it had been moved from |
| [416](bug-416-first-checks-after-an-outage.md) | The first orders after an outage can pass urgent ones |
| [417](bug-417-a-lost-carriers-hash.md) | A lost carrier's hash finds no order |
| [425](bug-425-key-newer-than-the-snapshot.md) | The restart's fence skipped a key that was newer than the snapshot |
| [426](bug-426-chain-newer-than-the-snapshot.md) | Keys traded twice on a chain that was newer than the snapshot |
| [427](bug-427-cached-estimate-error.md) | Ethers showed one estimate's error twice, so a rerun traded again |
| [428](bug-428-two-providers.md) | A script with two providers traded twice in a rerun |
| [429](bug-429-a-price-that-aged-in-an-outage.md) | A price that aged in an outage cost its order a try |
| [430](bug-430-unread-key-holds-up-a-reload.md) | A key that a signer cannot read holds up its whole file |
| [431](bug-431-refunds-counted-as-spent.md) | Value that the guard refunded counted as spent |
| [432](bug-432-a-price-too-old-for-the-next-block.md) | On slow blocks, a late source used up plain stops |
| [433](bug-433-too-late-was-not-final.md) | A revision that was answered `too_late` was saved later, and traded |
| [434](bug-434-usage-errors-exit-status.md) | A repeated flag made a wait exit 1 |
| [435](bug-435-key-retired-after-the-snapshot.md) | Keys traded twice after a rollback to before their signing key was retired |
| [436](bug-436-an-estimate-restarts-the-count.md) | A shunned call at the ceiling got no no-op for 114 s |
| [437](bug-437-a-pooled-stop-behind-a-gap.md) | A stop that a pool holds behind a gap gets an early no-op |
| [438](bug-438-signing-stops-behind-a-quota.md) | Signing stops for 3 s in a cascade behind a learnt quota |
| [440](bug-440-too-late-after-a-recovery.md) | `too_late` is not final for a try that outlasts a recovery |
| [441](bug-441-prices-without-simulations.md) | Without `eth_simulateV1`, a late price is judged at the head's time |
| [442](bug-442-slow-simulations-hold-orders.md) | A slow `eth_simulateV1` holds up orders that have a gas limit |
| [445](bug-445-nothing-to-recover.md) | `kestrel recover` had "nothing to recover" while lost calls halted every chain |
| [446](bug-446-partial-listing-exits-0.md) | `kestrel orders` exited 0 with a partial list |
| [447](bug-447-second-loss-hides-the-first.md) | After a second loss, the time to replay from leaves out the first |
| [448](bug-448-signers-clock-renews-the-cap.md) | A signer whose clock leapt a day forgot the treasury's payments |
| [449](bug-449-hung-pkcs11-call.md) | A PKCS#11 call that never returned kept its place for ever |
| [450](bug-450-repeated-error-on-a-socket.md) | A repeated error on a socket answered the next request |
| [451](bug-451-retry-without-the-marks-gas.md) | A revert got a retry that its `max_fee` could not pay for |
| [452](bug-452-swept-trigger-misses-a-move.md) | A swept trigger misses a short move |
| [453](bug-453-trigger-that-differs-in-the-lens.md) | A trigger that begins to differ in the lens fires a minute late |
| [454](bug-454-unanswered-order-holds-its-tag.md) | An exclusive order whose check is never answered holds up its tag |
| [455](bug-455-a-stop-that-fires-again.md) | A stop that fired again was given up at once, as `unincludable` |
| [456](bug-456-one-nodes-word-on-funds.md) | One endpoint's "insufficient funds" restarted the 60 s |
| [457](bug-457-endpoints-that-fall-behind.md) | Endpoints that all fall behind stop the count |
| [460](bug-460-late-rerun-falls-back.md) | A late rerun took a call that it had made for a failure, and traded again |
| [461](bug-461-claims-by-the-clock.md) | A step back of the clock let two senders make one call |
| [462](bug-462-replay-without-claims.md) | A replay repeated a call that another sender had made |
| [463](bug-463-stale-pass.md) | A pass that led to no order made a later rerun trade twice |
| [464](bug-464-viem-retries-an-estimate.md) | viem's hidden retry passed over a remembered failure |
| [470](bug-470-paused-through-a-rollback.md) | Keys traded twice if a lane was paused or halted in the snapshot |
| [471](bug-471-verify-beside-a-new-base.md) | `backup verify` reported damage while a first base was being written |
| [472](bug-472-repeated-resume.md) | A repeated `recover resume` called active chains paused |
| [473](bug-473-retired-key-slows-a-restart.md) | A retired key made a restart read every missed block |
| [474](bug-474-halted-lane-slows-catching-up.md) | One halted lane made every long outage end with a reading of all missed blocks |
| [475](bug-475-replacing-a-treasury.md) | The manual had no steps to replace a treasury's key |
| [476](bug-476-far-endpoints-did-not-count.md) | One near endpoint chose the fees of a guard's transaction |
| [477](bug-477-small-quota-never-learnt.md) | A quota of under 15 calls a second is never learnt |
| [478](bug-478-refusals-outlast-their-cause.md) | Refusals that have ended still slow a burst of stops |
| [479](bug-479-early-noop-after-a-passing-failure.md) | A stop whose check had failed for a moment gets an early no-op |
| [485](bug-485-time-to-drain-of-two-shards.md) | Two shards behind one quota showed nine times their time to drain |
| [486](bug-486-a-crowd-that-names-its-signers.md) | A failing crowd that names its signers delays sound orders |
| [487](bug-487-a-gateways-404-ends-a-stream.md) | A gateway's 404 ended an event stream |
| [488](bug-488-rounded-revision.md) | The TypeScript client rounded a large revision |
| [490](bug-490-halted-lane-past-its-journal.md) | A halted lane that was past its journal got no fence, but was awaited |
| [491](bug-491-chain-put-back-late.md) | A chain that was put back late after a rollback traded its keys twice |
| [492](bug-492-held-order-hides-a-restart.md) | A held order hid that the stores may have lost data |
| [493](bug-493-retired-keys-doubt.md) | A retired key kept its doubt, so no outage could be leapt |
| [495](bug-495-a-second-sender.md) | A first run's second sender was shown false reverts |
| [496](bug-496-one-name-on-two-clusters.md) | A job's name on a stopped cluster blocked its sends on another |
| [497](bug-497-a-poll-until-a-deadline.md) | A rerun that polled until a deadline could not finish |
| [498](bug-498-a-dropped-failure.md) | A failure that ended in a pass gave a rerun no doubt |
| [499](bug-499-overlapping-estimates.md) | Overlapping equal estimates used up failures differently in a rerun |
| [500](bug-500-overlapping-simulations.md) | Overlapping equal simulations hid a failure from a rerun |
| [501](bug-501-sends-before-the-first-failure.md) | A rerun in doubt need not repeat the sends from before the first failure |
| [502](bug-502-a-poll-that-never-passes.md) | A rerun's poll never passes if the script skips the send that followed it |
| [503](bug-503-blamed-after-a-spike.md) | Sound calls were blamed after a fee spike |
| [504](bug-504-a-wick-uses-up-a-stop.md) | One revert on chain ended a default stop |
| [505](bug-505-only-small-transactions-are-mined.md) | A sequencer that mines only small transactions made every batched order expire |
| [506](bug-506-a-role-sent-to-another-endpoint.md) | A role's credentials went to a service that is not AWS |
| [507](bug-507-one-endpoint-halts-a-restart.md) | One wrong endpoint and a power cut halted every chain of a shard |
| [508](bug-508-mark-over-the-cap.md) | The mark's gas took a call over the chain's cap |
| [509](bug-509-a-busy-bucket-ends-a-restore.md) | Two seconds of 503 on a listing ended a restore |
| [511](bug-511-a-true-trigger-is-late.md) | A new trigger that is already true misses a block |
| [512](bug-512-stale-stops-shut-out-orders.md) | Stops that cannot run make Kestrel refuse normal orders |
| [513](bug-513-a-missed-window.md) | A stop-limit that can trade for three blocks is not checked in them |
| [514](bug-514-silent-stops.md) | Fired stops revert while `status` says healthy |
| [516](bug-516-quota-stated-later.md) | Stating a quota on a running cluster slows the next burst |
| [517](bug-517-no-room-for-small-tags.md) | Small tags are refused at `max_queued` |
| [518](bug-518-a-foreign-log.md) | A log at the head of a carrier's receipt was given to its first member |
| [519](bug-519-a-misleading-page.md) | The operators' page and its figures misled |
| [520](bug-520-a-last-noop-left-out.md) | A line on 12 s blocks takes 72 s if its last block leaves out a no-op |
| [546](bug-546-stale-pool-stops-a-lane.md) | One endpoint's stale pool stopped a lane |
| [561](bug-561-a-lost-verdict.md) | A guarded order with a `max_fee` traded after its last try had failed |
| [562](bug-562-slow-passes-stop-the-sweep.md) | While passes took a second, a move stopped the sweep |
| [563](bug-563-rare-storms.md) | Storms that still fail on new seeds |
| [571](bug-571-lines-at-ten-calls-a-second.md) | Lines still outlast 60 s at ten calls a second |
| [581](bug-581-past-a-used-key.md) | Two more ways past a used key |
| [582](bug-582-one-nodes-cap.md) | One node's cap is charged to a sound order |
| [591](bug-591-elections-prolong-a-refused-order.md) | Elections keep a refused order with `append` alive |
| [592, 593](bug-592-work-left-by-a-success.md) | A success left its shared work to a member that lacked the gas for it |
| [594](bug-594-parts-of-shared-work.md) | What those ahead used is no bound on the work that they leave |
| [600](bug-600-enforced-on-an-old-block.md) | An enforced condition was checked on a block from before its order |
| [608](bug-608-a-firing-deposes-the-leader.md) | A move that fires 100,000 stops deposes the leader |
| [609](bug-609-an-election-ends-the-alarm.md) | An election ends the alarm of a halted venue |
| [610](bug-610-stops-that-sifts-misjudge.md) | Stops that sifts cannot judge trade late |
| [611](bug-611-a-large-book-that-sifts-misjudge.md) | In a large book, a stop that sifts misjudge waits |
| [616](bug-616-a-noop-for-a-sound-carrier.md) | Halving gave no-ops to carriers that were not too large |
| [624](bug-624-a-fence-at-the-first-start.md) | An election during the first start sent a fence |
| [632](bug-632-pools-read-while-a-key-waits.md) | A restart that waited for an operator read every pool meanwhile |
| [633](bug-633-a-first-limit-lapses-at-once.md) | A quota that had just been learnt lapsed at once |
| [640](bug-640-a-run-whose-data-moves.md) | A watch's run whose data moves gets a no-op in place of its bump |
| [664](bug-664-few-keys-one-carrier-each.md) | With few keys, each lane sent one carrier at a time |
| [665](bug-665-an-urgent-stop-fires-last.md) | An urgent stop waited for a large move's others to fire |
| [666](bug-666-a-listing-deposes-the-leader.md) | A listing deposed the leader, just after a large cascade had become final |
| [686](bug-686-runs-were-not-counted.md) | A suspension's counts left out a watch's runs |
| [687](bug-687-a-suspension-of-nothing.md) | A suspension that could match nothing was accepted |
| [692](bug-692-logs-of-a-replaced-final-block.md) | A watch never read the logs that replaced final blocks |
| [708](bug-708-unread-archive.md) | Nothing read the archive back |
| [709, 710](bug-709-a-recovery-moves-a-trade.md) | A restore changed the archive's accounts |
| [711](bug-711-a-short-archive.md) | The archive could lose shrunk orders unnoticed |
| [716 to 719, 722, 723](bug-716-stories-that-named-a-wrong-cause.md) | An order's story named a wrong cause, or none |
| [720, 721](bug-720-a-takeover-that-trades-twice.md) | The guide to taking over from another keeper made trades twice |
| [724](bug-724-a-deadline-that-moves.md) | A deadline that moves left a watch's subject unarmed |
| [725](bug-725-a-resolver-just-deployed.md) | A resolver that had just been deployed was refused |
| [726](bug-726-an-unknown-answer-stood-for-a-round.md) | A resolver's unknown answer stood for a whole round |
| [732](bug-732-a-run-alone-that-fails.md) | A run alone that failed was taken as a measure |
| [733](bug-733-a-limit-never-tried-alone.md) | A member's limit is never tried alone |
| [734](bug-734-cheaper-and-dearer-at-once.md) | One member ahead spares work, and another adds some |
| [746 to 748](bug-746-half-a-copy-founds-a-shard.md) | A store with half a copy brought its shard back empty, beside a sound backup |
| [750, 764 to 766, 815, 816](bug-750-a-suspension-comes-back.md) | A suspension came back after its lift, and other delayed commands undid later ones |
| [751](bug-751-other-mixes-of-members.md) | One member ahead makes work, and the one that clears it is skipped |
| [770](bug-770-where-a-quota-went.md) | The plain soak fell behind its quotas |
| [771](bug-771-a-lifted-quota.md) | A quota that is lifted in a backlog is outgrown slowly |
| [772](bug-772-plain-orders-outrun-three-quotas.md) | Without gas limits, the plain soak needs more than its quotas |
| [778](bug-778-disputed-noops-of-stops.md) | The judges dispute the time or the reason of some stops' no-ops |
| [817](bug-817-made-dearer-by-one-ahead.md) | A declared member that one ahead made dearer lost a try |
| [823](bug-823-an-election-forgets-the-wait.md) | After an election, a declared member that one ahead makes dearer loses a try |
| [824](bug-824-warming-disagrees.md) | Honest endpoints disagreed on the run that warms |
| [830](bug-830-an-entry-that-outgrew-the-log.md) | Failed `exclusive` orders stopped their shard for good |
| [831](bug-831-guarded-stops-kept-their-room.md) | Guarded stops never gave back their room for trigger calls |
| [832](bug-832-a-new-leader-and-a-long-queue.md) | Beside a long queue, an election took the shard down |
| [833](bug-833-backup-beside-a-stale-store.md) | A backup that had fallen behind stopped beside one cut-off store |
| [834](bug-834-far-stores-unheard.md) | The backup never heard distant stores |
| [835](bug-835-a-slow-link.md) | Over a slow link, one burst stopped the backup |
| [836](bug-836-a-bucket-that-lists-late.md) | No base was written to a bucket that lists late |
| [837](bug-837-a-replay-stops-at-a-watchs-run.md) | A replay stopped at a watch's failed run, so the client's stops stayed lost |
| [838](bug-838-a-misjudged-order-trades-twice.md) | `lift --cancel` released orders that a sift misjudged |
| [839](bug-839-never-sifted-again.md) | A trigger that reverted for a moment ended a stop's rehearsal |
| [840](bug-840-a-lift-believes-one-endpoint.md) | One wrong endpoint made `lift --cancel` release sound orders |
| [841](bug-841-a-recovery-saves-an-order-from-a-lift.md) | A recovery made `lift --cancel` spare orders |
| [842](bug-842-a-lift-cancels-what-fires-after-it.md) | `lift --cancel` cancelled stops that fired after it had returned |
| [843](bug-843-an-endpoint-seconds-itself.md) | With two endpoints, one seconded its own pass |
| [844](bug-844-a-lift-that-did-nothing.md) | A lift that did nothing was reported as a success |
| [845](bug-845-an-endpoints-error-fails-a-step.md) | An endpoint's quota error was saved as a step's failure |
| [846](bug-846-a-step-without-the-one-before.md) | A step sold although a reorg had failed the step that bought |
| [847](bug-847-a-step-named-undefined.md) | Three steps named `pay_undefined` reported success, and one was paid |
| [848](bug-848-another-subject-trades-again.md) | Another `--subject` traded every version again |
| [849](bug-849-a-sift-without-its-update.md) | A sift left out a guarded stop's update call |
| [850](bug-850-a-false-head-strands-woken-stops.md) | One endpoint's false head stranded woken stops |
| [851](bug-851-a-false-head-deafens-blocked-stops.md) | After a false head, blocked stops no longer saw their condition turn true |
| [852](bug-852-stops-give-way-to-each-other.md) | Plain stops that revert slept in the queue |
| [853](bug-853-a-revert-in-a-spike.md) | One revert in a fee spike ended a stop |
| [854](bug-854-one-block-stops-a-watch.md) | One call that emitted 10,001 logs stopped a watch for good |
| [855](bug-855-a-wick-kills-a-guarded-run.md) | One wick left a guarded run dead until finality |
| [856](bug-856-runs-stay-held.md) | After a large restore, runs stayed held |
| [857](bug-857-the-last-watches-starve.md) | With many watches and a distant leader, the last never traded |
| [858](bug-858-versions-that-start-again.md) | After a new deployment, subjects stayed `traded` |
| [859](bug-859-a-change-drops-events.md) | A change dropped events without a word |
| [860](bug-860-a-mended-allow-list.md) | A mended allow list left runs cancelled for five minutes |
| [861](bug-861-an-answer-from-a-lost-block.md) | An answer from a lost block cancelled a run |
| [862](bug-862-an-outdated-guarded-run.md) | An outdated guarded run had no successor until finality |
| [863](bug-863-a-skip-holds-up-the-next-version.md) | A skip held up the next version until finality |
| [864](bug-864-dust-puts-off-a-liquidation.md) | Dust in every block put off a liquidation |
| [865](bug-865-an-election-restarts-the-round.md) | Each election began the slow round again |
| [866](bug-866-crowded-after-room-has-come.md) | A subject stayed `crowded` after room had come |
| [867](bug-867-an-expiry-on-an-idle-chain.md) | On an idle chain, a moving expiry left a subject `invalid` |
| [868](bug-868-a-half-filled-order.md) | An answer that owed nothing was `unresolved` |
| [869](bug-869-odd-replies-stop-a-watch.md) | A reply that broke off, a null, or one odd log stopped a watch |
| [870](bug-870-one-endpoint-fails-a-preview.md) | One endpoint that hung kept a watch from being added |
| [871](bug-871-two-layouts-of-an-event.md) | Two layouts of one event could not both be declared |
| [872](bug-872-pruned-endpoints-are-asked-for-ever.md) | Pruned endpoints were asked 25 times a second for ever |
| [873](bug-873-logs-that-a-quorum-leaves-out.md) | Subjects were missed if two endpoints left logs out, and said nothing |
| [874](bug-874-dust-fills-every-watchs-room.md) | Dust could fill every watch's room |
| [875](bug-875-a-ghost-on-the-old-chain.md) | A blocked stop that moved to another chain left a ghost |
| [876](bug-876-a-gated-stop-never-rests.md) | A stop that a precondition blocked never rested again |
| [877](bug-877-sifts-too-dear-for-their-time.md) | Sifts of dear stops never fitted their time |
| [878](bug-878-one-keeper-among-many.md) | A blocked stop was sifted from keys that may not call |
| [879](bug-879-a-reverting-view-is-read-late.md) | A precondition that reverts was read only every 2 s |
| [880](bug-880-checks-that-outgrew-a-frame.md) | The checks of large blocked stops overflowed a frame |
| [881](bug-881-a-crowd-behind-a-small-quota.md) | Behind a small quota, stops that revert stayed queued for minutes |
| [882](bug-882-a-rehearsal-passes-a-failing-order.md) | A rehearsal passed an order that could never go |
| [883](bug-883-a-report-of-other-passes.md) | `suspend report` listed an earlier suspension's passes, and closed subjects' runs |
| [884](bug-884-a-report-forgets-shrunk-orders.md) | `suspend report` left out orders that had shrunk |
| [885](bug-885-no-lift-while-a-shard-is-down.md) | No suspension could be lifted while a shard was down |
| [886](bug-886-a-carrier-shrinks-under-an-open-order.md) | An open order's hash got 404 once its carrier had shrunk |
| [887](bug-887-a-shrunk-step-blocks-a-rerun.md) | A shrunk `nonce_taken` try stopped every rerun at its step |
| [888](bug-888-a-token-for-one-signer.md) | On two shards, a token for one signer can send nothing through the provider |
| [889](bug-889-a-slow-copy.md) | A slow copy was thrown away too soon |
| [890](bug-890-deleting-what-is-gone.md) | A 404 for a repeated deletion stopped pruning |
| [891](bug-891-outages-that-stories-left-out.md) | A late stop's story said that it was on time |
| [892](bug-892-what-the-page-said.md) | The page's timeline, dialogs and figures misled |
| [893](bug-893-five-small-wrong-answers.md) | Five small wrong answers |
| [894](bug-894-an-added-executors-certificate.md) | An added executor's certificate is not valid for its host |
| [895](bug-895-a-retired-keys-old-balance.md) | `kestrel lanes` showed a retired key's old balance |
| [896](bug-896-a-dropped-call-is-charged.md) | A call that nodes had dropped was charged a try |
| [897](bug-897-urgent-orders-in-a-slow-check.md) | Normal orders pass urgent ones whose check is slow |
| [898](bug-898-removing-a-delegation.md) | Removing a key's delegation fails an order as `nonce_taken` |
| [899](bug-899-seeds-of-markets-and-relays.md) | Seeds of markets, and of storms behind relays, that fail |
| [900](bug-900-a-retry-told-it-will-not-run.md) | A retry was told that its call would not run, while it ran |
| [901](bug-901-a-twin-watch.md) | A twin watch traded every subject twice |
| [902](bug-902-a-cut-download.md) | A download that broke off was taken for an empty file |
| [903](bug-903-a-write-that-lands-late.md) | A write that landed late lost lines of the archive |
| [904](bug-904-verify-passes-a-short-day.md) | `backup verify` passed an archive that lacked half of a day |
| [905](bug-905-a-saved-failure-cancels-another-runs-order.md) | One run's saved failure cancelled another run's order, and ended the step for good |
| [906](bug-906-an-early-noop-with-no-cause.md) | A carrier got a no-op, though it was not stuck and no member was stopped |
| [907](bug-907-traded-with-no-trade.md) | After a final block's reorg, a subject stayed `traded` with no trade |
| [908](bug-908-metrics-behind-other-proxies.md) | `/metrics` answered an outside caller whom a proxy named in `Forwarded` or `X-Real-IP` |
| [930](bug-930-a-target-that-refuses-an-empty-object.md) | A target that refuses even an empty object is not pruned |
| [940](bug-940-a-trade-moves-its-day.md) | A recovery moved trades to another day of the archive |
| [941](bug-941-a-deleted-day-takes-trades-along.md) | A deleted day took recovered trades out of the archive |
| [942](bug-942-a-full-target-is-never-pruned.md) | A nearly full target stopped the backup for good |
| [943](bug-943-failing-bases-are-silent.md) | Bases could fail for ever under `healthy` |
| [944](bug-944-a-quiet-chain-stops-retention.md) | One quiet chain stopped retention for the whole shard |
| [945](bug-945-a-restart-idles-the-base.md) | Restarting one store idled a long base |
| [946](bug-946-a-listing-out-of-order.md) | `verify` called a whole backup damaged, on a bucket that lists out of order |
| [947](bug-947-a-late-deletion-of-a-mark.md) | A late deletion of a mark let a late write lose lines |
| [948](bug-948-a-file-that-is-put-back-counts-twice.md) | A file that was put back left trades in the archive twice |
| [949](bug-949-a-target-with-no-room-at-all.md) | A target with no room for one log was never pruned |
| [950](bug-950-signed-on-a-false-head.md) | A call that was signed during a false head could block its lane for hours |
| [951](bug-951-blocked-stops-keep-a-blind-follower.md) | One dead adapter beside the follower stranded blocked stops |
| [952](bug-952-a-frozen-adapter.md) | One frozen adapter beside the follower silenced plain stops |
| [953](bug-953-an-election-during-a-false-head.md) | After an election, one endpoint's false head stopped its chain |
| [954](bug-954-gates-behind-many-feeds.md) | The gates of guarded stops on many feeds are read late behind a quota |
| [960](bug-960-a-lift-across-the-upgrade.md) | A lift misjudged the time before the upgrade |
| [962](bug-962-signed-anew-after-a-lift.md) | An order was signed anew after `lift --cancel` |
| [963](bug-963-early-orders-starve-rehearsals.md) | Orders that awaited their block starved other rehearsals |
| [964](bug-964-a-lift-takes-an-idle-stop.md) | `lift --cancel` took a stop that had reverted before the suspension |
| [965](bug-965-a-refused-lift-reads-as-unknown.md) | A lift that one shard refused read as an unknown outcome |
| [970](bug-970-a-false-head-stops-every-watch.md) | One endpoint's false head stopped every watch |
| [971](bug-971-a-second-slice-waits-for-finality.md) | A subject's second slice waited for the first one's finality |
| [972](bug-972-a-name-that-comes-back.md) | A watch that was removed and added again repeated trades |
| [980](bug-980-a-mixed-line-crawls.md) | Behind distant relays, a line of calls and no-ops took a round trip for each |
| [981](bug-981-the-treasury-never-resumes.md) | After a long outage of its key, the treasury never paid again |
| [982](bug-982-a-slow-signer-is-kept.md) | A signer with a slow key store was never passed over |
| [983](bug-983-signed-beyond-a-relays-quota.md) | A burst was signed beyond the relays' quota, and its no-ops queued for that too |
| [984](bug-984-an-incident-uses-up-the-cap.md) | Relays that mined nothing used up the treasury's cap for a day |
| [985](bug-985-one-slow-block-for-the-sound-relay.md) | With 12 s blocks, a sound relay beside a dead one got only one block for a call |
| [986](bug-986-a-dead-relay-takes-the-overflow.md) | A relay that swallows calls takes the overflow of a sound one |
| [993](bug-993-distant-endpoints-and-sources.md) | With distant endpoints, orders with `append` jam their chain |
| [994](bug-994-a-follower-with-one-endpoint.md) | A follower that loses one of two endpoints stalls its chain |
| [995](bug-995-a-rest-while-the-time-is-disputed.md) | A skipped stop sleeps for as long as the time is disputed |
| [996](bug-996-a-carriers-price-that-does-not-last.md) | Guarded orders are signed with a price that cannot last to the next block |
| [997](bug-997-many-feeds-behind-a-quota.md) | Behind a quota, guarded stops on many feeds blind every trigger |
| [999](bug-999-a-wallets-noop-in-a-recovery.md) | A wallet's no-op in a recovery is taken for Kestrel's |
| [1000](bug-1000-an-exit-loses-its-entry.md) | An exit gets a no-op, though its entry is mined 3 s later |
| [1001](bug-1001-a-pooled-exit-is-rechecked.md) | An exit that waits in the pool gets a no-op after a reorg |
| [1002](bug-1002-a-patient-read-with-no-third.md) | In a backlog, a stop waits a second longer for a hanging endpoint of two |
| [1003](bug-1003-unread-time-across-two-elections.md) | A story counts a moment too much as unread |
| [1004](bug-1004-a-late-request-without-a-position.md) | A pause or a suspension without a position acts if it arrives late |
| [1005](bug-1005-an-outage-on-a-quiet-chain.md) | A story misses an outage on a chain that makes few blocks |
| [1006](bug-1006-a-resting-order-escapes-a-lift.md) | An order that rested after skips escaped `lift --cancel` |
| [1007](bug-1007-a-turn-that-ends-before-its-verdict.md) | After a failover, a stop that always reverts was `delayed` |
| [1008](bug-1008-a-replay-ends-a-steps-tries.md) | The provider's replay made a failed step impossible to retry |
| [1009](bug-1009-a-cap-just-over-max-gas.md) | A cap just over `max_gas` hides a call's need of the last gas |
| [1010](bug-1010-a-tags-stream-and-another-shard.md) | A tag's stream got 410 when another shard was restored |
| [1011](bug-1011-two-contents-share-a-mark.md) | After a restore, terms that were refused pass for the ones that ran |
| [1012](bug-1012-a-lift-rewrites-a-reason.md) | A lift replaced the reason of an order that had had its last try |
| [1013](bug-1013-two-tries-in-one-block.md) | A confirmed order's story had no `included_at` |
| [1014](bug-1014-a-cursor-with-no-place.md) | A tag's cursor skipped another shard's events in silence |
| [1015](bug-1015-a-cancelled-step-after-a-restore.md) | A step that an operator had cancelled traded after a restore |
| [1016](bug-1016-a-cancelled-step-goes-again.md) | A cancelled step whose call reverted got another try |
| [1017](bug-1017-a-step-goes-again-after-a-lift.md) | A step tried again after `lift --cancel`, and traded |
| [1020](bug-1020-a-firing-on-a-starved-host.md) | A large firing deposed a leader whose host was short of CPU |
| [1021](bug-1021-witnesses-in-line-for-the-lock.md) | Beside a large book, a new leader resigned just after its election |
| [1022](bug-1022-reads-of-ended-orders.md) | Many reads of ended orders at once deposed a starved leader |
| [1030](bug-1030-a-recovery-that-begins-under-load.md) | A recovery that began under load stopped every store |
| [1060](bug-1060-a-dispute-blinds-the-sweep.md) | While two endpoints were in dispute, the sweep read nothing |
| [1080](bug-1080-distance-taken-for-a-queue.md) | After the loss of a region, a guarded cascade drained at a sixth of its rate |
| [1100](bug-1100-a-third-round-of-halving.md) | Orders expired while one key halved its way down to a very low limit |
| [1101](bug-1101-gas-refused-by-silence.md) | An endpoint that refused a large simulation with no reply checked no carrier |
| [1102](bug-1102-a-reorg-stops-affordable-carriers.md) | A reorg can stop carriers that their member could afford |
| [1110](bug-1110-a-shunned-call-that-one-node-refuses.md) | With two endpoints, a shunned call that one refuses never ended |
| [1111](bug-1111-shunned-after-its-signature.md) | The soak's judge counted a call's time from the fault |
| [1112](bug-1112-a-carrier-has-no-earlier-try.md) | A guarded call that only a later try can blame never ended |
| [1113](bug-1113-two-shards-bid-each-other-up.md) | Two shards' fences bid each other up, and one left a gap |
| [1114](bug-1114-a-far-shorter-chain.md) | After a reorg to a far shorter chain, a lane waits for its old height |
| [1120](bug-1120-one-reader-loads-a-shard.md) | One token's reads held up everybody's listings, and loaded the leader |
| [1130](bug-1130-a-large-watch-loses-others-subjects.md) | Beside a large watch, every watch silently lost owed subjects |
| [1131](bug-1131-a-pause-that-slides.md) | After eight trades, a subject's pause lasted until finality |
| [1132](bug-1132-a-readded-subject-shows-armed.md) | After a watch was removed and added again, a subject showed `armed` while it could not trade |
| [1133](bug-1133-a-refusal-that-names-its-sender.md) | A refusal that names its sender made a group of each key |
| [1134](bug-1134-a-turn-taken-by-another-version.md) | One reorg could make a borrower immune to the Morpho resolver |
| [1135](bug-1135-dear-updates-fill-a-slow-node.md) | Resting stops on many dear feeds fill a slow node |
| [1160](bug-1160-a-moment-without-gas-trials.md) | A moment without gas trials reordered a tag |
| [1161](bug-1161-a-cut-story-keeps-a-later-cause.md) | A story can blame a cause that came after its order's block |
