# Spending RPC calls

**Problem.** A cascade through rate-limited providers reached 0.79 of the allowed rate on Base and 0.56 on Arbitrum, an idle endpoint served up to 12 calls a second,
and an hour's outage on Arbitrum was read block by block. We counted the calls by method first, and removed the largest waste first.

All figures are from `kestrel bench --case C6` and `C7`, with seed 1, the `small` shape and 16 keys. Each is one run on a shared machine, unless it says otherwise.

## Behind a rate limit

Two providers allow 20,000 units a second. A send costs 250, a block's receipts 500, an `eth_call` 26 and the rest 20. The ideal sender lands 66 orders a second.

| Units a second on Arbitrum | Before | Now | The least possible |
|---|---|---|---|
| Sends, with repeats | 10,500 | 15,200 | |
| Receipts, four blocks on two endpoints | 4,000 | 4,000 | 4,000 |
| Checks | 3,200 | 750 | about 450 |
| Nonces, headers and finality | 1,200 | 100 | 20 |

Lanes signed up to their window, and a call that waited for the quota was checked again each second. Now a lane takes orders only when its executor has saved up room to send them
(`endpoint.Room`). It waits for half a second's worth, since a check costs the same for one order as for ten, and the lane that has waited longest needs the least.

| Change | Base | Arbitrum |
|---|---|---|
| Before | 0.79 | 0.56 |
| Check only what can be sent | 1.06 | 0.64 |
| Count the sends that ran beside the first refusal. Arbitrum's go side by side, so the refusal came first, and the rate began at 1 a second. | | 0.72 |
| Repeat a refused send at once, while the sequencer holds the nonces behind it; and the follower's savings below | | 0.77 |
| A refused send no longer slows checks. They came late, so the leader split batches down to single orders. | | 0.83\* |
| A rate grows a third as fast, and then also falls by 8% and not 15% | | 0.84\*, 0.84\* |
| Checks keep at least 30 calls a second, and not 10 | 1.10 | 0.87\*, and 0.896 |

\* With 5,000 orders, where the start weighs more. Base passes 1 because the ideal pays for two calls an order, and bundles need fewer. Ethereum is at 0.90 throughout: it takes one block more than the ideal's nine.

That left Arbitrum at 0.88 in new markets, with the whole quota in use. A trace of every call showed 470 units a second going on sends that the sequencer dropped behind a refused one.
These ran side by side with seed 12:

| A refused send is repeated | Share | |
|---|---|---|
| For 0.4 s, much as before | 0.883 | Repeats of the last nonces took the quota that the first needed, and made new gaps. |
| **Only while the sequencer holds a later nonce** | 0.917 | |
| Always, but each refusal takes the executor's credit | 0.917 | Both together gave 0.918, so only the first was kept. |
| As kept, with rates that grow a third as fast | 0.914 | |
| Both, and a lane waits for 0.8 s of room | 0.928 | It now waits for 0.75 s. A whole second gave no more. |
| Both, and the follower always tries to skip a block | 0.911 | Too few blocks are without a call of ours. |

Receipts take a fifth of the quota, which the ideal does not pay, so about 0.94 is the most that this design allows.
On Ethereum the share goes by whole blocks, and no limit binds. Builders pass over one call in a hundred, which the ideal does not suffer, so one more block than its nine gives exactly 0.9.
If they pass over the same lane again, as at seed 11, it is 0.83.
The first burst is signed before any limit is known, so lanes still show as `stuck` while it drains. The longest that one stood at a nonce was 24 s.

| Not built | Why |
|---|---|
| Read only our receipts, by hash | It would save 1,400 units here. A provider that counts every call alike would charge 120 calls a second for what now takes 8, and Kestrel does not learn weights. |
| Have all executors send in the same part of each second, so that most blocks can be skipped | An urgent order would wait up to a second, and it rests on a provider's bucket holding a whole second. |
| Read receipts from one endpoint | One endpoint could then end an order wrongly. |

## Idle

| Calls a second for the busier endpoint | Ethereum | Base | Arbitrum |
|---|---|---|---|
| Before | 2.7 | 3.9 | 11.8 |
| A fingerprint of nonces, skipped blocks, and finality read seldom | 0.48 | 1.52 | 1.48 |
| Headers from the subscription | 0.30 | 1.17 | 1.48 |
| With the spot check of one account, which came later | 0.48 | 1.17 | 1.65 |

**Nonces in one call.** No opcode reads a nonce, so all accounts were read every 20 s. But the address that an account would `CREATE` is a hash of its nonce, and a state override can make
it do that. One call now sums the balances and those addresses. The leader sends the same sum from the ledger, so the follower keeps no count of its own. Reading no account at all was a mistake:
three tests showed that an idle cluster then never notices an endpoint that lies about nonces. One account is now compared every 20 s.

**Skipping.** If two endpoints give the ledger's nonces at the head, no block up to it has a receipt of ours. The blocks are then reported from pushed headers, whose hashes prove the links. The sum is held against
the ledger and not against the parent block, because anvil may answer for a parent [from its child](following.md#with-several-shards). On one endpoint's word the blocks are tentative, and are read in full. A wrong guess costs a round trip, so it is tried only after
four blocks with nothing of ours. Blocks whose tips the scheduler needs are never skipped, which leaves Base and Ethereum as they were. With no trigger and no open slot, three of Arbitrum's blocks share one call.
A resting trigger still costs a call on each endpoint for each block, so a cluster in real use is not idle in this sense. The 24 idle seconds of the case hold one spot check.

**Headers.** A block was asked for only to list its transactions, as proof that no receipt is missing. The gas of the receipts proves the same, on an endpoint whose receipts have been adding up. That saves a round trip too.

**A bug on the way.** Slow finality was read every 12 s, and a silence is forgotten after 10 s without a question. So on a public chain, an endpoint whose final block stood still would never have been given up on. That was found by reading, and the gap is now 7.5 s.

## After an outage

The ledger links every block, and an hour of Arbitrum is 14,400. A follower that is over 1,024 blocks behind now has the endpoints agree on the nonces 12 blocks under the head. It reads on until the ledger has counted
as far, which takes in what was in flight when the outage began. The ledger then makes its blocks final and begins again there, as it does on a new chain. With 100 ms round trips, stops were sent 3.7 and 3.8 s after the endpoints came back.
Reading every block [had been estimated](real-chains.md) at 11 minutes.

It does not leap if the cursor is not final yet, which on Arbitrum means an outage of under about 15 minutes. Placeholders for the blocks between would allow that, but a reorg's search for its fork would meet them, and could halt the chain for nothing.
Nor does it leap if a lane's resend was mined over 12 blocks before the follower looked. Both cases read 16 blocks a pass. After a leap the final block stands still until the tag reaches the landing, as after a first start.

No seed of the simulation is out for 1,024 blocks, so scenarios cover it. With the bound lowered to 24 for one sweep, all of 2,000 seeds passed, and their ledgers applied 59 leaps, counting each store's.

## Calls an order

| | Ethereum | Base | Arbitrum | Target |
|---|---|---|---|---|
| In C1, before | 2.14 | 1.21 | 1.39 | 1.5 |
| In C1, after the above | 1.77 | 1.22 | 1.36 | 1.5 |
| More than idle at 5 orders/s, before | 3.40 | 2.50 | 2.19 | 4 |
| The same, after the above | 3.42 | 2.90 | 4.29 | 4 |

Seed 1 was a kind market. The worst of three new ones took 2.04, 1.70 and 1.37 in C1, and 4.06, 3.05 and 4.40 at 5 orders/s.

### Bumps and batches

A check and a send take five calls on Ethereum whatever they carry: conditions and simulations on two endpoints, and a pending nonce. A pool takes 16 from one sender.

| Calls an order in C1 on Ethereum, seed 11 | Now | The least, if nothing is repeated |
|---|---|---|
| Sends | 1.16 | 1 |
| Checks and pending nonces | 0.49 | 0.31 |
| The follower and polls | 0.10 | 0.07 |

I expected to find bumps that only outbid our own calls. They are what a block left out while others' tips rose, which in a cascade is by about a third each block. So their number follows what is signed beyond what a block takes.

| Change | Gain | Cost |
|---|---|---|
| Where blocks take 2 s or more, sign a sixteenth of a block beyond the next, and not 750 ms | On Base, bumps fell from 0.23 an order to 0.09 in the median market, and from 0.43 to 0.18 in the worst of 200. Fees fell 2%. | The mean wait rose 1%. With no spare at all, more markets took another block. |
| Spread orders over lanes only in batches of 16 or more, and to empty lanes first | Batches an order fell from 0.10 to 0.08 on Ethereum. Where the budget binds on Arbitrum they fell from 0.24 to 0.08, which no three runs had met. | None found. C2 on Ethereum was met in 97.7% of 1,000 markets against 97.8%, and on real processes in 24 of 28 both ways. |
| Repeat a slow send after 200 ms where blocks are slow, and not 25 | A busy simulator made Base repeat a third of its sends. | A send that hangs is 175 ms later. |
| Read no nonce for a bump that passes at the block that the store has followed | Three calls for each lane's bumps; with the last change, 4.07 to 3.80 at 5 orders/s in a surge on Ethereum | A recheck that fails is made again with the nonce. |
| Back off while the pending nonce misses a send | 202 sends in 10 s became under 20. | |

**Ethereum still misses in C1, at about 1.75.** Each way to close that costs more than the calls do.

| Not kept | Calls | Why |
|---|---|---|
| Sign only the nine tenths of a block that the tip is meant to win (f9e8dc8) | 1.63 to 1.66 | In 1,000 markets the median p99 took one more block, and fees were 1.10 times the ideal's instead of 1.04. |
| Outbid by a half, and not a quarter | About 0.04 fewer | Fees rose 2%. |
| One bundle for conditions and simulations; not built | About 0.2 fewer | One or the other would [see the wrong `tx.origin`](bundled-checks.md). |
| No pending nonce after a send; not built | 0.1 fewer | A dropped send would cost a block. |

### Between orders

At 5 orders/s on Arbitrum, the follower read the receipts of nearly every block, though fewer than half held an order. Guessing which to skip wastes two calls when it is wrong. The leader knows, since no call of ours
can be in a block that was made while no slot was open. So the follower asks it first, and skips up to three such blocks with one fingerprint, which is still the proof. That took the figure from 4.23 to 3.43.
A sixth of a call of that was needless polls: when two endpoints were asked together and the second answered first, the other was suspected of being slow. With resting triggers the follower cannot wait, and guesses as before.

A scenario then showed that an idle follower never notices endpoints that cannot serve blocks. It now reads one in full every 30 s.

## The result

The worst of three runs at 057940e, each on its own 8-core machine. The seeds were 3970536849, 3533121378 and 3698978497 for C6, and 4232582922, 1931706258 and 1533149148 for C7.

| | Ethereum | Base | Arbitrum | Target |
|---|---|---|---|---|
| C6 | 0.90 | 1.10 | 0.91 | 0.9 |
| Calls an order in C1 | **1.78** | 1.33 | 1.30 | 1.5 |
| More at 5 orders/s | 3.37 | 3.10 | 3.41 | 4 |
| Idle, a second | 0.43 | 1.22 | 1.69 | 2 |

Three runs a little earlier, at d910004, met the same targets. One took 1.46 in C1 on Arbitrum, where a surge made the cascade last four times as long. C6 on Ethereum was met at all 30 new seeds of the two commits, 11 of them at exactly 0.9.

## What did not change

These are of the first changes. T1 at 1,000 orders/s on the `small` shape, twice in turn, had a p99 of 22.8 and 24.2 ms before, and 23.2 and 24.4 ms after. C1 and C4 met their targets again. So did C2 at the presets' lifts, C3 on Base and Arbitrum, and C5 with killed nodes.

## Filling a chain

`kestrel bench --case fill` fires urgent stops on an empty market. Over ten blocks, or 20 s, 16 keys used 99.1% of the gas on Ethereum, 100% on Base, and 99.4% on both forms of Arbitrum's sequencer. No preset had to change.
After the changes to batches it was 99.3%, 100% and 99.4%.
