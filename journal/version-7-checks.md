# Version 7's testers, and what its fixes cost

All the testers were models. Each worked on real processes, with a control for each find.

## Testers of the release, 2262fc80

| Part | Record | New bugs |
|---|---|---|
| The core, with 12 s blocks, wrong clocks, sources, a treasury, sockets and partitions | 25,625 orders and 1,000 faults, with no loss or double | 275, 283 to 290, 299 |
| Clients and connectors | 6,884 keys and 62 faults, with none | 274, 276 to 282 |
| The operator's tools | Restores, rollbacks, full disks and a mock S3 | 291 to 298 |

## Testers of the fixes

| Fixes | Finds | What became of them |
|---|---|---|
| Clients | 9 | Eight are mended. One is bug 301. |
| Checks, the treasury and rights | 7 | Five are mended. Two went with the undoing of bug 245's fix. |
| Repairs and endpoints | 3 | One is mended, and one in part (bug 311). One went with the undoing of a fix (bug 310). |
| Tries, across five upgrades with 6,001 keys | 4 | One is mended. Two went with the undoing of half of bug 231's fix. One is part of bug 295. |

Over half of those 23 were new with a fix. Nobody else has tested the mends. Bugs 252 and 259, and the fixed parts of 264, 268, 271 and 303, had no second tester at all. Many others were only read.

Bug 251's fix has a cost that its tester measured. Of 40 batched stops with a limit price, 11 to 21 now end `reverted`, against 1 to 10 before, when more of them rested and traded later.

## Time and processors

Three runs each, in turn, on 32 cores. Every run passed its audit. The commands were `kestrel bench --case T1`, `--case R2 --chain-model base`, and `--case R1 --chain-model base --orders 1000`.

| | 2262fc80 | deeff36a |
|---|---|---|
| 3,000 orders a second for 15 s: p99 in ms | 56.8, 31.4, 21.9 | 26.2, 26.6, 26.5 |
| Its cores | 5.8, 5.1, 4.6 | 5.0, 4.8, 5.0 |
| Its RPC calls an order | 8.50 to 8.51 | 8.52 to 8.54 |

| | 2262fc80 | ee5e01f3 |
|---|---|---|
| Seconds that the whole run waited for its host's processors | 260, 2, 786 | 127, 1, 336 |
| 3,000 orders a second for 10 s: p99 in ms | 47.0, 23.3, 26.2 | **378**, 23.7, **1,303** |
| Its cores | 5.8, 4.3, 4.5 | 4.6, 4.2, 5.9 |
| Of 11,279 guarded stops, in a block after 10 s | 10,032, 9,630, 10,015 | 10,299, 9,977, 9,533 |
| Of 1,000 plain stops behind quotas, in a block after 11 s | 494, 606, 578 | 606, 795, 684 |

The one undisturbed pair of the second table shows no cost. The two slow runs came on a busy host, but so did two of the release's, which were not slow. So that needs measuring again.

The larger costs are in availability, and stand on their bugs' pages. The worst is [bug 215's](../docs/known-issues.md): after every node restarts, orders wait for every endpoint (bug 321), and behind relays for 25 blocks.

## Not run

No full soak has run on this code.

## Leads that nobody has settled

- In one seed of the simulation, an `oco` member failed as `superseded` after a restore, though no member ran. It seems to need one key with two contents, and an unmarked transaction that is adopted by hand. At 08835e73: `go test ./internal/lab/dst -run 'TestSeeds$' -full 1 -slow 0.4 -seed 40 -seeds 1`. The number 300 is kept for it.
- Bug 281's fix goes by a shard's clock, so a step back may admit both senders.
- No judge bounds an order's `delayed` tries. A flaky source or a quota may give a shunned call endless ones.
- Beside executors of version 6, an order that fails only in company may no longer ride alone.
- A signer whose clock jumps a day may forget the treasury's payments.
- A PKCS#11 call that never returns keeps its place and a lock for ever.
- A new key that a signer cannot read blocks its whole reload, a narrower policy included.
- `backup verify` asks no witness, so it may pass where `restore` refuses.
