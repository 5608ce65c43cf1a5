# Fault runs on real processes

## Problem

The simulation drives the pure cores, and so never meets the shells: sockets, retries, signals, files and shutdown.
Those need real processes, real faults and a judge that is not the product.

## Decision

`kestrel chaos` plays a scenario against a local cluster and audits it. `--list` names the scenarios.

- **Rounds, not one long storm.** In each round of `mixed`, about six in ten of the tracks (stores, signers, executors,
  the network, each chain, each chain's endpoints) cause three faults each, side by side. Then the cluster must recover
  within 60 s. Under endless faults some fault always excuses a stalled lane, and a stall could not be traced to its cause.
- **Each track has its own dice,** drawn from the seed and the round, so timing in one changes no choice in another.
  A replay repeats the choices, not the interleaving. `kestrel audit DIR --key KEY` prints one key's timeline with the
  faults around it, so that one failure is enough to work from.
- **Partitions are TCP proxies** that hold bytes and closes back. They need no privileges. Unlike a real one-way loss,
  the open direction keeps flowing, since its acknowledgements are local. Clients are never cut off.
- **A damaged disk counts until its node holds an entry written after the restart.** A corrupted node that keeps running
  is emptied too, since it may yet read the damage.
- **Scenarios beyond the fault model keep the audit strict.** `deep-reorg` orphans only empty final blocks, and
  `force-recover` keeps a voter that has every entry. `lost-journal` does lose data, and demands only that every chain
  pauses, with no second effect and no nonce with two calls.
- **A stalled or full disk is a failpoint under the log,** which needs no privileges. `stalled-disk` also kills every store
  while all writes hang, which loses what a power cut would. The state's own files are not affected, and `mixed` draws
  neither fault, so its seeds keep their meaning.
- **The load's sockets are bounded,** or a long outage uses up the harness's file descriptors. A request that never got a
  connection is recorded as not sent: as an unknown, it would excuse whatever it might have done.

## Results

All on one 32-core machine that other work loaded heavily, so no figure here is a latency.

Sixteen `mixed` runs of 2 to 4 minutes, at 150 to 700 orders/s, confirmed 614,593 orders with no violation. One had the
`brief` shape and two had two shards. The longest gap was 23.9 s, or 6.1 s outside blocking faults.

Before those, the runs found one defect. When a leader died during a submit, the executor asked the next leader, found
the order saved and answered 200, so no request for that key was ever answered 202. It now answers 504.

## A no-op with no successor

The first run to pass 13 minutes (`--minutes 30 --rate 3000 --shape brief --seed 20270105`, 241ca1d) failed in its 28th, after 858 faults
and 4.5 million orders. One lane stood at one nonce for good, with 27 orders behind it. Three things had met within two seconds:

1. The base fee rose 2,000-fold, so a call became a no-op, priced at exactly its ceiling.
2. The node dropped that no-op, and from then on called its bytes "already known".
3. A replacement must offer a tenth more, which the ceiling forbade. So the holder resent the same bytes for ever.

100,000 simulated seeds had missed it, because the model chain's nodes forgot what they dropped. They now remember. A blocking no-op that
cannot be outbid is signed again every 10 s with one more gas, which changes its hash and not its price (`9f61cb0`). Lowering the cap by a
wei would also do, but might no longer outbid the call in another node's pool. Leaving more room under the ceiling would only have made it rarer.

## A no-op that climbs too slowly

[The independent check](independent-check.md#the-fourth-pass) held a nonce until an attempt offered four times its first cap. The no-op ceiling allowed that, yet the gap stood for
over 73 s. Replacements double the tip, but raise the cap by only the tenth that pools ask for. The same holds for any miner that wants a price near the ceiling, when the tip starts far below.

Doubling the cap too would reach the ceiling while the tip is still low, and leave no room for the replacement that raises it. So the climb is unchanged, and after 45 s the no-op offers its whole ceiling as cap and
tip (`ea17439`). At the default that is 0.0021 ether. It is wasted where price was never the obstacle, but the ceiling is what the operator said that a gap is worth.

Review showed that fees cannot come down again. A no-op that had waited 50 s for funds went to its ceiling, which a small top-up could then not pay, and the gap stayed open. So the last offer needs
a funded lane and an attempt that has had its chance (`42b11e8`). One case is left: with a base fee of 46 gwei and a ceiling of 100, the cap arrives first and the tip stays at 29.

## On starved cores

Three `brief` clusters were once run on four shared cores, at 200 orders/s each. The two that could be audited broke no
promise, but leaders and leases changed hands without end, more than half of the clients' tries went unanswered, and
waits reached 200 s. The third had no leader for over two minutes after a total restart, and the run gave up: four
voters kept passing the restart gate, and the only one above the floor was never elected. That was
[a livelock](restart-gate.md#a-livelock-that-the-simulation-missed), since fixed. Given six cores each, the rolling and
the total restart passed. Leaders now [back off](elections.md#backing-off).

## Can they fail?

Each safeguard was removed with `go build -overlay`, and a scenario run with `--short --rate 60 --seed 1`.

| Removed | Scenario | Caught by |
|---|---|---|
| Waiting for finality (2 blocks instead of 8) | `outside-tx` | `ended_before_final`, 544 times |
| The restart gate's new term after a lost disk | `damaged-disks` | The store crashes and never rejoins |
| A follower's sync before it acknowledges (at 100 orders/s) | `stalled-disk` | A lane halts on a nonce that its journal has forgotten |
| Comparing preconditions | `mixed` | `false_condition`, 156 times |
| Delaying an order whose check could not be read | `mixed` | `untrue_reason`, 47 times |
| Exclusive orders taking turns | `mixed` | `exclusive_overlap`, 462 times |
| The epoch check and the freshness stamp | `paused-signer` | `stale_check`, 26 times |
| The epoch check and the freshness stamp | `paused-holder` | Nothing |
| The epoch check alone | `paused-holder` | Nothing |
| The freshness stamp alone | `paused-signer` | Nothing |

A pause long enough for the audit to call a check stale also costs the lease, so each of those two safeguards covers for
the other here. Freezing one node at a time tests neither: a sibling takes the nonce, and the woken write fails on that.
So `paused-signer` and `paused-holder` end by freezing the whole role. Commit before broadcast was not removed, as no
small change gives an executor a signature.

## Wrong guesses

- Halting inclusion and waiting for thousands to be pending does not work: a lane stops signing once it is stuck, and
  184 were. `restart-pending` now sends them in one burst.
- SIGSTOP is not at once. On busy cores a process took up to 30 ms to stop, so a pause now waits until it has.
- A halted lane's next nonce does move, past the nonces that a stranger used. The scenarios read its journal instead.

## On the model chains

Most scenarios were written for chains with room, 250 ms blocks and 2 s finality. At their defaults, 15 of 33 failed on the Ethereum model, 4 on Base and 6 on Arbitrum. All but one were the scenario's own fault.

| The scenario | Why that was wrong | Now |
|---|---|---|
| Kept its own rate, such as 200 a second on one key | A key lands 1.3 a second on Ethereum. | The rate is at most a tenth of the fee target, and a quarter of the keys' places. A drill has at least 10 a second, or it loses no cancellation. |
| Waited 60 s for something that needs a final block | Finality takes 96 s on Ethereum. In `mixed` with seed 3053456770, four members of `oco` sets stayed queued until their winners were final. | During those waits, finality is mined ahead. |
| Moved prices in blocks of their own | `mixed` made 2.5 blocks a second on Ethereum, which all skipped every call. In three runs of five, sound calls were given up, one of them 1.3 s after its turn had come. | Prices move in the chain's own blocks. |
| Wanted 5,000 pending | Four keys have 64 places on Ethereum. | It fills all lanes but one. |
| Wanted a no-op within 30 s | With 12 s blocks it follows the third that skips the call. | It allows five blocks there. |
| Wanted a confirmation beside an endpoint whose final block stands still | Public chains' presets wait 15 minutes for it. | Orders must be mined meanwhile, and confirm once it mends. |
| Wanted a warning of the lies `estimate`, `final` and `omit` | Orders with a gas limit ask for no estimate. Honest nodes of public chains differ on finality, and a model's blocks end with others' transactions. | An order must confirm under each, and for `estimate` one without a gas limit. On the default chains, all three must still be named. |
| Replaced a transaction on a sequencer, or used a price of 5 s with 12 s blocks | Neither can work. | `stuck-bump` and `stuck-noop` refuse to run on Arbitrum, and `price-source` on Ethereum. |

On Ethereum, `gap-promise` counts its line's 60 s as five blocks, and leaves out up to three full ones and any that pass over the first no-op, as the guarantees do. A lane's recovery there gives each nonce 60 s, since a reorg can
reopen more than five blocks' worth. A frozen node is first sent an order for each lane: under so light a load, one signer was never asked.

The audit was wrong four times there:

- It excused no full block. One run's gap was 84 s, of which 36 s were three full blocks whose rising tips hid the call. The guarantees allow that, and now the audit does, for three blocks at most.
- It counted as a gap the 35 s in which a block had used the nonce, because a reorg then removed that block.
- It counted a missed slot as part of a gap.
- It looked for the cause of a no-op only from the nonce that was first when the call was signed. A later reorg had reopened an earlier one, which blocked the lane for 48 s.

The runs found two faults of the product:

- **On Arbitrum, four shunned calls cost the whole lane:** 42 to 60 sound orders in every run, and once a gap of 60 s. That sequencer answers a send only when it is mined, so the lane took itself for unreachable, and counted nothing for 20 s.
- **A lane sent one transaction 290 times in 12 s.** A node acknowledged it, and its pending nonce did not count it. Each acknowledgement ended the back-off. That run made 52,419 sends of 1,378 transactions.

At 439f221, with new seeds, all 33 scenarios passed on Base and all 31 on Arbitrum. On Ethereum 34 of 37 runs passed. Two of the others waited too briefly for finality, and in the third builders passed over a no-op twice.
Later runs there failed twice more: by the missed slot, and because a drill waited for a lane that was being kept for urgent orders. Each of those is mended in the lab, and its scenario has passed since. `gap-promise` passed 23 of 24 runs, all but the one with the missed slot.

## A second reading of the loosened checks

Two checks had become looser than the promises, and were restored: the warning for a false estimate, and that no new order joins a shunned line. Two more still are, and need long runs on the Ethereum model to mend:

- The audit lets any three full blocks hide a gap. The manual ends that excuse once a block takes a later transaction of ours or refuses a very high tip.
- `gap-promise` blames builders for every block between a no-op's signing and its mining, so it would miss one that is underpriced. Its 60 s waits and the audit still bound that.
