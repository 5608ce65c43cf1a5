# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses.
Figures here are as they were measured then. [docs/performance.md](../docs/performance.md) has today's.

| Area | Decision |
|---|---|
| Exactly once | [The fence in front of the signature](fence-before-signature.md), [one slot for a key](one-slot-per-key.md) |
| Store | [Which store](store.md), [the Raft log](raft-log.md), [the restart gate](restart-gate.md), [elections](elections.md), [writing the ledger behind](write-behind.md), [the key index](key-index.md), [the leader's lock](leader-lock.md), [the cost of an order under it](order-cost.md), [what a leader sends and receives](leader-traffic.md), [large blocks in parts](block-parts.md) |
| No single part is believed | [Agreed time](agreed-time.md), [two endpoints agree](endpoints-agree.md), [the endpoint core](endpoint-core.md), [the block that a check rests on](agreed-block.md), [what the ledger believes of a chain](believing-a-chain.md), [failures that are the order's own](own-failures.md), [gas limits](gas-limits.md), [comparing files](comparing-files.md), [half-written files](half-written-files.md), [versions of settings](settings-versions.md), [a voter is one process](one-process-a-voter.md), [four of five](four-of-five.md) |
| Going back and forward | [Formats that can change](formats.md), [version 4, the window and typed halts](version-4.md), [witnesses](witnesses.md), [backups](backup.md), [a backup's histories](backup-histories.md), [recovery](recovery.md), [a recovery's defaults](safe-recovery.md) |
| A full chain | [Our own lift of the base fee](own-lift.md), [how much to sign ahead](lane-depth.md), [where the tip comes from](tips.md), [one decision for each slot](slot-decision.md), [when a call is given up](giving-up.md), [uneven orders and small balances](uneven-cascades.md), [fee limits, expiries and urgent orders](limits-in-a-cascade.md) |
| Lanes | [Batching](batching.md), [checking an order while it is being saved](early-handout.md), [the first fee cap](fee-cap.md), [following a chain](following.md), [leases](leases.md), [pools of executors, and revocation](pools.md), [a holder that falls silent](silent-holders.md), [a node that loses some of its links](lost-links.md), [counting raises](counting-raises.md), [slow reads](slow-reads.md), [checking a batch in a few calls](bundled-checks.md), [spending RPC calls](spending-calls.md), [one judgement of health](judging-health.md), [overload](overload.md) |
| Chains | [Writing and reading JSON-RPC](rpc-codec.md), [choosing endpoints](rpc-endpoints.md), [real chains and providers](real-chains.md), [anvil](anvil.md), [the simulator](simulator.md), [model chains](model-chains.md) |
| Signers | [Batches](signer-batches.md), [keys on disk](signer-keystore.md), [keys in a KMS or an HSM](remote-keys.md) |
| API | [Parsing and the HTTP server](api-codec.md), [one description of the types](api-schema.md), [retries](api-retries.md), [webhooks](webhooks.md), [successors, forbidden orders and listings](rearm.md), [bytes that are fetched for a call](append.md), [one order after another, and finding any attempt](after.md) |
| Evidence | [The audit](audit.md), [fault runs](fault-runs.md), [simulation](simulation.md), [simulating full chains and lasting faults](simulating-full-chains.md), [the model check](model-check.md), [the gate's model check](gate-model-check.md), [the independent check](independent-check.md), [the soak](soak.md), [separate machines](separate-machines.md) |
| The code | [The tree, its layers, and invariants in types](tree.md), [the product's size at version 4](size.md) |
| Measuring | [The first release's figures](first-release-figures.md), [those of version 3](version-3-figures.md) and [of version 4](version-4-figures.md), [whether it is slower than version 3](no-worse-than-before.md), [the baseline](baseline.md), [a cascade on a full chain](full-chain-figures.md), [what distrust costs](cost-of-distrust.md), [the roofline](roofline.md), [the benchmark's rig](benchmark-rig.md), [a cluster on one machine](local-cluster.md) |
