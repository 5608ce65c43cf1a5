# Making two endpoints agree

**Problem.** The first answer won, so one wrong endpoint of two decided. With the simulator's new lies and `test/endpoints_test.go`
on 1bfdfe9, every lie that we tried did harm:

| The nearer endpoint gives | At 1bfdfe9 |
|---|---|
| Zero or a revert for every call | Sound orders failed `precondition_failed` |
| 21,000 for every estimate | They failed `unincludable` |
| Receipts of the wrong status, or one too few | Orders that had run failed `reverted` or `nonce_taken` |
| A wrong nonce, a head far ahead, its own fork, or `finalized` equal to latest before a reorg | New orders stopped |

## Two strengths of read

A hung endpoint may cost under 0.5 s, and cannot be told from a slow one. So nothing on an order's way to the chain can wait
for two, and everything that ends an order must. A *prompt* read waits 200 ms for a second answer, once, and then only samples that
endpoint until it keeps up. A *strict* read waits until the other has been silent for 10 s. Blocks are read promptly and marked
tentative, and the ledger has them read again before anything rests on them. Package `agree` holds the rule, and the simulation uses it too.

Finality takes the lower of two claims rather than equal ones, since honest nodes finalize at different moments.

## Passing checks

We built three ways. Calls are from `kestrel bench --case T1 --seconds 10`. The rest is `BenchmarkWrongChecks`, five runs each: 500
checks follow the start of a lie, and the honest endpoint is 10 ms further away. The machine was shared, so T1's own times said nothing.

| | Commit | Calls an order | Median check | Wrong: zero for every call | Wrong: zero from contracts only |
|---|---|---|---|---|---|
| First answer wins | 1bfdfe9 | 4.27 | not run | not run | not run |
| A canary in each batch, and one batch compared in 2 s | cfd13ff | 4.89 | 0.9 ms | 0 | 452 to 487 |
| Everything twice | 22a4c56 | 7.92 | 12 to 15 ms | 0 | 0 |
| **Conditions twice; simulations as in the second row** | cfe868d | 6.73 | 12 ms | 0 | 0 |

Sampling every 250 ms still let 75 to 125 checks through. It also cost 6.26 calls an order, because each of 24 executors makes only a few batches a second.

We chose the last. A wrong price makes a wrong trade, and a sample finds it only after hundreds. A wrong simulation mostly only sends a call that
then reverts. Conditions are also the reads that can be merged into one call for a batch, after which reading them twice costs little.
A simulation needs its own sender and cannot, so reading everything twice would never get under two calls an order. Until
then the price is 2.5 calls an order more, and a check as slow as the slower endpoint, up to 200 ms.

That "mostly" was a wrong guess at first. A false pass destroys a stop that should have rested, and a low estimate runs a sound order out of gas. So the simulation
of an order with a trigger, and whatever chooses a gas limit, are now compared like conditions. Only orders that would fail either way are left to the sample.

`BenchmarkFailover`, at a load average near 100, gave a slowest read of 68 to 303 ms over the six faults, with none unanswered. It was 2 to 30 ms
when nothing was compared.

## Canaries

They use precompiles, which need no deployment and no right to create contracts. The identity precompile would pass an endpoint that
echoes, so it is SHA-256. An estimate has no known answer on rollups, but a call that must fail has one everywhere, and it catches any constant.
go-ethereum 1.17.10 and anvil 1.7.1 pass all four. No public provider has been tried.

## Evidence must be one-sided

"Its head is too far ahead of the other's" was our first rule for a false height. A liar that reports a *low* head could use it to condemn the honest
endpoint, and then be believed alone. So evidence is only what an endpoint contradicts by itself: a canary, a head that it cannot serve, a header that
does not give its hash, receipts that do not add up. The last two count only when another endpoint's answer differs and has no such flaw, since
some chains never satisfy them. We did not check receipts against their root: rollups encode them in their own ways.

## What went wrong on the way

- An endpoint without receipts held up finality for good. Each empty block that it served ended its silence. Now only a question that someone waits for starts a
  silence on blocks, and only receipts end it.
- `chaos --scenario wrong-endpoint` found 600 orders checked on one endpoint's own fork, in the 1.5 s before a fork counted as a dispute. Reads now need two from the
  moment that heads differ. The warning still waits, since every reorg looks like that briefly.
- One poll that timed out across a pause of the executor would have made an endpoint silent, and the first to answer the only one. We saw that in
  reading, not in a run. No single miss now counts for over 5 s, and silence starts afresh when all were silent.
- An endpoint hundreds of blocks ahead on another network with the same chain ID was believed alone, even against two others. Forks were found only among the
  last 32 heads, so the others just looked behind. An endpoint that leads is now asked for its blocks at their heads.
- A lane's first nonce had 1 s to be agreed, and a failed check 15 s, each time at the newest block. An endpoint 1.5 s away kept every lane from starting, and one
  17 s behind kept a false order open. Both are sound. First nonces are now agreed in the background, and such reads outlast `max_head_age`.
- Estimates a quarter apart counted as a dispute, to have them all read twice. Once they always were, that only gave clients that pad differently a lasting warning.
- Comparing every read of the signers' accounts took idle use from 118 calls a second to 259. They are now sampled, since a surprising nonce is confirmed anyway.
  That leaves 207, as blocks and finality are read twice.

## An old head

A stalled node and an idle chain look the same, and so do their histories: a busy chain has no empty blocks either. We now assume a stall unless something
says otherwise: the setting, a development node's name, or two endpoints that agree on a chain never seen to make an empty block. The cost is that an
idle chain with no preset and one endpoint needs `empty_blocks = false`. Sending a no-op to make a block would prove it, but spends money on every quiet chain.
