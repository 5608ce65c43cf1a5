# Sources in carriers

**The problem.** A guarded order with `append` was refused. So the venues that gain most from a carrier could not use one: each plain order carries its signed price, verifies it and pays the oracle.
And an oracle that only *stores* prices gives a plain stop nothing to trigger on, until somebody else updates it.

## What it gains

`PaidOracle.sol` checks 13 signatures on a report of 941 bytes, takes a fee and stores the price. These are real processes on the simulated chain's EVM, with one key.
Each row is one submission of orders without a `gas_limit`, built as in `test/paid_oracle_test.go`, but with `append` on the call and no trigger. Gas is from receipts, and bytes are those of whole signed transactions.
Each figure is the worst of three runs, which differed by under 2%.

| Orders | Gas an order, plain | Guarded | Bytes an order, plain | Guarded | Oracle's fees, plain | Guarded |
|---|---|---|---|---|---|---|
| 1 | 121,900 | **146,900** | 1,280 | **1,494** | 1 | 1 |
| 10 of one market | 116,900 | 26,400 | 1,280 | 431 | 10 | 1 |
| 40 of one market | 116,400 | 16,300 | 1,280 | 342 | 40 | 1 |
| 200 of one market | 116,400 | 15,100 | 1,280 | 330 | 200 | 3 |
| 200 over 20 markets, by Zipf's law | 117,100 | 28,700 | 1,281 | 481 | 200 | 33 |
| 20 of 20 markets | 121,900 | 107,300 | 1,282 | **1,324** | 20 | 20 |

The trade is a toy's, and all are one trader's, so the ratios flatter a real venue. What carries over is the difference: up to 100,000 gas and 940 bytes an order. A lone order costs 21% more.
A guarded check makes no call for the update, which is part of the carrier's simulation. A guarded cross-check now waits for a fetch first. Resting triggers cost one call of the lens for each feed.

## The choices

Neither contract changed.

| Who shares a carrier | Zipf's row | The last row | Verdict |
|---|---|---|---|
| Only orders with the same feeds | 26,400 gas, 20 fees, 20 transactions | 147,000 gas, 20 transactions | One run, with `r.feeds != riders[i-1].feeds` as a further reason to begin a carrier in `cut`. It is 8% better in the one case and 37% worse in the other. |
| **Orders with the same sources, sorted by feed** | 28,700 gas, 33 fees, 5 transactions | 107,300 gas, 2 transactions | Kept. I expected it to win both, and have not traced all of its 13 further updates. A feed pays again wherever a batch or a carrier ends among its orders. |
| Any orders | | | Not built. They would wait for a source that they do not name. |

**Reading triggers.** Only a carrier makes the update, so only a guarded order's trigger may see it. But orders of both routes can rest on one probe, and routes are in the files, not in the log.

| Option | Verdict |
|---|---|
| Run the update for every trigger that appends | A plain stop would miss a stored price that has crossed. |
| Read both ways, and let either reading fire all | Each would fire the other route's stops at every block, only for their checks to send them back. |
| Put the order's function in the probe's digest | Old logs hold those digests, and each function would be read apart. |
| **Read each way that has orders. The leader lists in a reading the functions that it is not for.** | Kept until [bug 193](bug-193-a-move-changes-a-meaning.md), which put the route in the order |

The lens reverts no frame, so each update gets a call of its own. In that call the lens is installed at the guard's address, since an oracle may take updates only from its keeper.
On chain the guard runs a member's updates before all its conditions, and later members meet what they stored. That is the true state of their transaction. In a check, a failure behind another member's update does not count until the order has failed alone.

**Who pays.** The members that name a feed share its update's gas and fee equally, skipped ones too. Charging the member that ran it would make the first place cost eight times the others.
The oracle's fee is a field of its own, because `fee_paid` adds up to what the chain took, and a plain order's `value` is not in it either.

**Stale bytes.** A failed update is a skip, which counts against no limit. Without an update call, a revert on chain still ends the order: nothing shows whose fault it was, and a call that only reverts in blocks would be paid for without end.

## What went wrong

- A recovery found a lost member by its mark, and then answered its replay as a conflict. The digest covers the appended bytes, and only plain calls had kept their start. Two of the first 100 seeds showed it.
- A reading listed no functions on a ledger that had applied no entry since it was opened, since I had asked for the version of the entry in hand. The ledger's test that restarts after each entry showed it.

## Evidence

The simulation holds each carrier's bytes, updates and shares against its members, and its guarded seeds now carry orders that append. Five breaks each failed `TestGuardedOrdersWithSources`: no `needs`, a lost wei, a reading for both routes, no update in the lens, and an update for each member.
`kestrel chaos --scenario price-source --guard --short` passed. So did a guarded soak of 4 minutes at 200 orders a second, with 91 faults, a restore and 1,176 trades with a price. Both ran with the pull-oracle contract guarded, whose update call is free.

Two of 2,000 seeds of `TestGuardedSeeds` fail at dccc26a2, and neither is traced to its end. In 774, a revision is submitted again while the earlier one is in a block, and the judge reads the answer as a replacement.
In 1522, a lane with room for two carriers leaves a normal order of a batch unsigned again and again, and signs a low one. No order of that batch appends. That is [bug 195](bug-195-carried-out-of-priority.md).

**What went.** The refusals in the API, the builder and the signers, and the scheduler's separate path for guarded batches.

## An independent test

An independent tester, a model, wrote an oracle that takes a fee and stores the newest price, and a venue that trades at the stored one. Both ran on anvil with real processes, and the cases found three bugs.

| Bug | What happened | The rule now |
|---|---|---|
| 184 | One executor's file lacked `[[source.update]]`. Its carriers made no update, and 12 of 24 orders traded at a stored 1,000 while the source said 2,000. | An executor whose update calls are outvoted fetches nothing from that source. All 24 traded at 2,000, within 8 s. |
| 185 | Carriers took five blocks, and prices lasted three. An order left each carrier before it was skipped there, so it never rested. Two orders paid for 53 carriers in 90 s, at a steady rate. | Leaving an unmined carrier rests an order as a skip does: 15, 6 and 4 carriers in each 30 s. |
| 186 | Past 32 skips, the oldest lost their `update_fee`. | `omitted` sums it. |

For 184, taking the odd executor's leases would leave it at work until the leader had heard of its file. Refusing the fetch covers carriers, cross-checks and triggers in one place, and the work moves as it does from a bad adapter.
It does not cover bytes that were fetched in the instant before a reload. The cost of 185 is that an order with three recent skips also rests before it goes round a stuck nonce.

Three things were as built, and the manual had not said so. A signed stop trades on its bytes after the price has recovered, as a plain one does.
An update call that reverts unless its price is newer lets one carrier a block through, and orders took up to 30 s. And a stop that moves to plain is read without the update, and so fired on the stored price.

These held: 40 feeds in one cascade, twelve feeds of 16,000 bytes, ten feeds in one order, and two sources with equal bytes. So did updates that were wrongly signed, old, unaffordable or burnt their gas, and a fee that changed on chain, in every file, or only in the signers'.
No carrier made an update twice, and shares otherwise matched the receipts and the oracle's balance to the wei. The changes to the audit and the simulation's judges loosen nothing but what `once` requires.
Reorgs, lying endpoints, go-ethereum and thousands of feeds were not tried with this oracle.
