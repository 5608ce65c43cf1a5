# Halving what is refused or ignored

Chains and providers have limits that no header states, and each words its refusal differently, or gives none. Kestrel knew a few of those by their form, and each new form was a bug, such as [505](bug-505-only-small-transactions-are-mined.md).

**The rule.** If a large thing fails and both its halves pass, half its size is the limit. It holds for one step, and then doubles with each. One that is met again holds four times as long, up to 10 minutes. Anything as large that passes refutes it. `internal/chain/halving` is that rule, with no clock and no knowledge of what it measures.

## Carriers

A carrier is a *misfit* when it has several members, stands first in a stuck lane, has been skipped while its holder could act, and the newest block had the gas for it at a price that it offered. Then:

| Step | Why |
|---|---|
| Its members go on in carriers of half as many. | That is read from their tries, so it outlasts a leader. It holds for any lost carrier, whatever the cause. |
| All new carriers are half its bytes and gas, for 15 s. | Otherwise the next orders block the very lanes that the halves need. |
| After 3 s and two blocks, one lane gets its no-ops if none is free. So does a lane whose members may not leave. | A cascade fills every lane with large carriers at once. Only one is cleared, so that the others refute the limit if the chain had only paused. |
| The limit is learnt when **every** member has been mined in another carrier. | A member that no miner takes never is, so it teaches nothing. |
| Larger carriers that two blocks have left out then get their no-ops, with those behind them. | Their lanes would stay blocked for 25 s. |

Those no-ops need version 8, and their reason is `delayed`, so they cost no try. Nothing shows whether a chain minds bytes or gas, so both are halved, and each is refuted by itself. The gas is what the members use. No member's limit is touched.

| Not chosen | Why |
|---|---|
| Learn once most members are mined, and excuse those that have ended | A hostile member that lets its own condition turn false would halve the chain's carriers again and again. The price: a misfit of which one member ends teaches nothing, and the next misfit must. |
| Take a lane's `stuck` as the evidence | It is also stuck while a send waits for quota, with empty blocks. A cascade behind a quota would have halved its carriers, and so needed more calls. The holder's count of skips leaves that time out. |
| Count a block that does not come as a skip | The first build did, and a seed of `TestPrivateGuardedSeeds` gave a no-op to a carrier that only tipped too little, on a chain without empty blocks. So such a chain shows no limit while it is idle. |
| Wait 4 s for the no-op | Tried first. An unknown error takes 2 s more to count as a skip, and two halvings on one lane then came close to 20 s. |

**What it did not do.** Each halving takes about 5 s. With one key, errors in unknown words, and a chain that takes no carrier of even two members, later orders needed a third round, and some of 20 s expired. That was [bug 1100](bug-1100-a-third-round-of-halving.md). And 3 s proved too little evidence for the first no-op, which is [bug 906](bug-906-an-early-noop-with-no-cause.md).

**Judges.** The simulation and the audit required 25 s before any such no-op. They now also allow one for a carrier of several members, with the reason `delayed`, if two blocks have lately left out such a carrier: itself, or one ahead of it. The audit's test plants two violations of that.

**A fault of the first build** (512c9875). It measured a carrier's gas by a rate that each receipt changes, so a misfit that was mined after all could fail to refute itself. Seed 172 of the guarded markets then gave no-ops to nine sound carriers. Gas is now what the check used, and only a lane whose own first carrier is left out is cleared.

| Measured | Before | First build | Now |
|---|---|---|---|
| `R2` on Base, 4,000 orders, small shape, 2 cores, three seeds: wait in ms | 4,430, 4,412, 4,428 | 4,242, 4,251, 4,266 | Not run |
| Its calls for an order | 0.16, 0.17, 0.15 | 0.15, 0.16, 0.18 | Not run |
| Guarded markets, seeds 1 to 300: failed | 26 | 26 | 27 |
| Their carriers, and no-ops | 13,254, 403 | 13,678, 408 | 13,698, 428 |

The last column has other changes in it too. Seeds 164 and 180 fail there and not before, which was not traced.

## Batches (bug 515)

A provider that answered each call of a large batch with an error stopped all signing, since only a refusal of the whole request was halved. Halving the real calls on every failure would multiply requests in an outage. So after any failure of several calls the endpoint is sounded in the background: one `eth_chainId`, and then as many as failed, padded to the same bytes, and halved until they pass. The step is 1 s. The request that meets the limit is lost, also each time that the limit has grown back. `doctor` still fails such an endpoint, in the provider's own words.

## A simulation's gas (bug 510)

A carrier's ample run asks for a whole carrier's gas and one member's more, which can pass a block's. A node that refused that made every order ride alone. Fewer members ask for no less, so what is halved is the surplus over a block's gas. It only bounds how many members are reached. A refusal that shows as silence or a cut connection is [bug 1101](bug-1101-gas-refused-by-silence.md).

On real processes, behind a node that refuses such calls, 600 orders now take 34 transactions, where they took 600. All confirm, the last after 5 s (one run). A second reader, a model, found that no check is weakened: a member's own limit is in the calldata, which is not touched, and the guard records `NotReached` rather than give it less. A carrier's cap is never above a block's gas, so a member's run alone is never lowered. The cases of bugs 28, 34 and 222 to 224 pass, among them the venue that tests `gasleft()`.

## The rules in detail, at version 8

A sequencer may refuse a large transaction, or keep it and never mine it. Kestrel finds that limit by halving, and never cuts an order's own gas for it.

1. Once blocks that had room have left a carrier out, its orders go again in halves, through other keys. For 15 s, or six blocks if that is longer, new carriers are half its size too.
2. If its orders cannot leave, or no other key is free, it gets a no-op after 3 s and two blocks. That costs them no try. An order that has lost two carriers rides alone.
3. If all its orders are then mined, the chain's carriers keep to half its bytes and gas. Larger ones that blocks have left out get their no-ops at once. The stores' log names each.
4. The limit doubles every 30 s. Each time that it is met again it first holds four times as long, up to 10 minutes.

Each halving delays its carriers' orders by about 5 s on quick blocks. A new leader learns the limit afresh. A chain that makes no blocks meanwhile shows no limit, and there a carrier gets its no-op after 25 s.
