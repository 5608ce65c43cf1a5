# How far a cascade is from its floor

**The problem.** Guarded cascades (`R2`) [miss](guard-figures.md) half the ideal sender's wait, and plain ones (`R1`) miss their rate and their calls. **Both still do.** This page says where the time and the calls go.

I logged every RPC request and batch, and every transaction that the simulated miner took or left. Unless a table says otherwise, each row is one run on six cores of a busy machine. No order was lost in any run that finished.

## The guarded cascade

The p99 is reached once 99% of the orders' gas is mined: 248 million on Ethereum, and about 1,800 million on the rollups. Each column is the seconds that one cause takes.

| Market | Our gas, in whole blocks | The start | Others who tip more | Ends of blocks | The last block | p99 | Target |
|---|---|---|---|---|---|---|---|
| Ethereum, `rival` | 49.6 | 0 | 8.7 | 2.3 | 11.4 | **72** | 66 |
| Ethereum, `rival` | 49.6 | 0 | 7.6 | 4.8 | 10.0 | **72** | 66 |
| Ethereum, `rival` | 49.6 | 0 | 8.6 | 5.4 | 8.4 | **72** | 66 |
| Ethereum, `surge` | 49.6 | 0 | 12.6 | 6.3 | 3.5 | **72** | 66 |
| Base, `fade` | 8.99 | 0.41 | 0.46 | 0.64 | 0.16 | **10.66** | 10.2 |
| Base, `rival` | 8.99 | 0.44 | 1.12 | 0.79 | 0.12 | **11.46** | 10.4 |
| Base, `surge` | 8.99 | 0.42 | 1.22 | 0.90 | 0.11 | **11.64** | 10.4 |
| Arbitrum, `waves` | 14.16 | 0.26 | 0.30 | 1.42 | 0.18 | **16.32** | 14.6 |
| Arbitrum, `fade` | 14.16 | 0.26 | 0.42 | 1.22 | 0.24 | 16.30 | 19.5 |
| Arbitrum, `surge` | 14.16 | 0.52 | 1.96 | 1.65 | 0.26 | 18.55 | 24.3 |

An *end* is room that our tip had won, and that took none of our carriers. The last block's column is the remainder, since that block is only partly needed.

The *floor* is this gas in perfectly packed blocks, with the same start. Like the ideal sender, it leaves others up to a tenth of each block.

| | Floor | Kestrel is above it by | Does the floor meet the target? |
|---|---|---|---|
| Ethereum | 60 s | One block | Yes |
| Base, in a busy market | 10.4 s | 10 to 12% | Only just |
| Arbitrum, in a calm one | At least 14.7 s | At most 11% | No |

- **The gas.** An order takes 0.53 to 0.55 of the ideal's, where the target supposes a half. That uses up the target's spare second on both rollups. [Only the contract could change it](filling-blocks-with-carriers.md).
- **The start.** On Arbitrum, the stops were due 190 ms after the price's block. The check took 80 ms and the signature 100 ms, and the first carrier arrived at 400 ms. So one block passes there, and two on Base.
- **The ends** are the largest cause that is ours: 2.5 to 3.2 million gas a block on the rollups. A miner wants room for a carrier's whole limit, which is 1.4 to 1.9 million over its use on Base, and 1.6 to 2.7 million on Arbitrum.
  One million of that is a condition's allowance. Carriers were not short: about ten were left out of each block, and at most one block in a run, besides the last, took all that waited.
- **Others.** Our tip follows the last block's bids, and those rise while blocks are full. In Base's `surge` we had 28 million of each of the first ten blocks, and 34 million later.
  On Ethereum, others took 7 to 11 million a block, where the ideal leaves them 6. Five blocks would have to hold 49.6 million of ours each, and held 43.5 to 49.1.
- **The climbing fee costs nothing,** though I had expected it to on Arbitrum. The budget was the whole block in every block of these runs. The fee holds back only the ideal, which needs twice the gas.
  So Arbitrum's slowest runs meet their targets, as the published one of 17.8 s did, and the calm ones miss.

| Tried | Result | Verdict |
|---|---|---|
| On Ethereum, carriers of 10 million first, and of 3.75 million for a block's last quarter (88cb24de) | In the four markets above, 48.1 million a block for 47.0, and 72 s in each. Gas rose from 1.296 times a bare batch's to 1.308. | Dropped |
| `view_gas = 300000`, on Arbitrum | Ends of 2.6 million for 2.9, and 16.05 s for 16.32. Another run at the default took 16.04 s. | The default stays. A lower one would make dear conditions unreadable. |
| A tip that runs ahead of the bids | Not built | Base's fees already pass half the ideal's in some markets. |

## The plain cascade

These are the calls that got through, for each order. The rows of Base are from before the changes below, but for the one with configured quotas.

| | Checks | Their heads | Rechecks, and lanes' reads of nonces | Sends | Following and the rest | In all | Orders in a batch | Checks that were wasted | Quotas used |
|---|---|---|---|---|---|---|---|---|---|
| *Views: the target* | | | | | | *3.3* | | | |
| Base | 2.90 | 0.23 | 0.88 | 1.07 | 0.30 | 5.38 | 13 | 11% | 91% |
| Arbitrum, 6,000 orders | 2.58 | 0.19 | 0.26 | 1.05 | 0.24 | 4.32 | 16 | 5% | 92% |
| Ethereum | 2.98 | 0.25 | 0.49 | 1.14 | 0.36 | 5.22 | 12 | 0 | 6% |
| Base, 6,000 orders, with the quotas configured | 2.28 | 0.14 | 0.15 | 1.06 | 0.17 | 3.80 | 21 | 1% | 92% |
| *Direct: the target* | | | | | | *7* | | | |
| Base | 6.96 | 0.44 | 1.80 | 1.07 | 0.58 | 10.85 | 7 | 8% | 84% |
| Arbitrum, short of CPU at its end | 7.35 | 0.49 | 1.04 | 1.04 | 0.62 | 10.54 | 6 | Up to 12% | 87% |
| Ethereum | 9.77 | 1.02 | 1.44 | 1.31 | 0.64 | 14.18 | 3 | 22% | 15% |

**On the rollups the rate misses because the calls do.** The quotas are nearly used up, so each extra call is lost rate. There are three causes.

1. **Finding the quotas.** With them configured, views reached 83% of the allowed rate, against 70% on that seed without. The first burst passes all three, and the learnt limit outgrows the true one every 10 to 20 s.
   Each time, 100 to 500 checks get only some of their calls through, and signed calls wait so long that they need another check. The first time cost five seconds, at about 30 orders a second in place of 200.
   Lanes had no credit then, and the late orders went on in batches of one to five. The run with configured quotas stalled once too, for three seconds.
2. **Bumps.** A bump takes a whole check. On Base the tip moves with each block's bids, and in one run a third of the rechecked calls turned out to be mined already.
3. **Small batches.** A batch takes three heads, two canaries and its shared reads on two endpoints, whatever it holds. With views that is seven calls. One check may take only an eighth of a second's quota, which keeps batches near 20.
   So the floor with views is about 3.5 calls, with following. That is over the target. Kestrel is 9% above it with configured quotas, and 23 to 54% without.

### What changed

**A plain call is no longer bumped for a block that was made before it was signed** (0747f6e0). A check and a signature take about one of Base's blocks. That block counted as having left the call out, so some calls were rechecked before their first send.

Each variant ran beside its control, on six new seeds, on an idle machine of 32 cores. `R1` had 5,000 orders with views on Base, so its first seconds weigh more than in the whole case.

| | Share of the allowed rate | Mean | Calls an order |
|---|---|---|---|
| Before | 0.66, 0.61, 0.74, 0.70, 0.69, and one cut off at 60 s | 0.68, of five | 4.90 |
| **No early bump** | 0.72, 0.70, 0.74, 0.61, 0.72, 0.69 | 0.69 | 4.73 |
| A late batch stays whole twice, as a carrier does | 0.62, 0.59, 0.66, 0.66, 0.70, 0.67 | 0.65 | 5.02 |
| Both | 0.73, 0.69, 0.66, 0.73, 0.70, 0.71 | 0.70 | 4.66 |

Over both pairs it gains 0.03 and a quarter of a call, **which is less than the runs differ.** The count of bumps shows it better: 45 a run, from 150. It costs a call that does need a bump up to two blocks on a rollup, and nothing on Ethereum.

Carriers are still bumped at once. With the change, `R2` on Base took 11.32 s for 11.16, and was slower in five seeds of six. It always ran second there, so that may be chance, but a carrier's bump takes few calls anyway.

**A plain order no longer naps if no head is current as its check ends** (bb7dfb2c). It was priced on an empty head, and told that "a block holds 0". A test shows that, but three logged runs of `R1` did not, so it is no cause of this miss. A check must reach the same block as before.

| Also tried, with no early bump, on one seed where that gave 0.70 and 4.39 calls | Share | Calls | Verdict |
|---|---|---|---|
| A check may take a quarter of a second's quota | 0.64 | 5.24 | More was refused, so batches were no larger in the end. |
| At a refusal, ease off from the last found limit, and not from the grown one | 0.72, 0.70 | 4.43, 4.62 | No gain |
| A learnt limit grows half as fast | 0.76 | 4.19 | Left out. So short a run ends before it pays for the next overshoot, and a quota that returns would be found later. |

My wrong guess was that split batches cause the stall after an overshoot. Kept whole, they stalled as long, since lanes were still rechecking what they had signed.

### Runs that were short of CPU

Later runs on Base met a busier machine, where a tenth of the nearest provider's replies took 80 to 400 ms in place of 45. Late checks are made again, so the calls rise too.
After the changes, the whole case reached 0.54 with views and 0.53 with direct conditions, and 6,000 direct orders with configured quotas 0.54.

To tell that from a regression, both builds then ran side by side on three seeds, with views. The old one reached 0.57, 0.24 and 0.19, and the new one 0.59, 0.21 and 0.27, at 5 to 18 calls an order.

### The same causes in other cases

- **`C6` on Base** landed 29 orders a second at 13.5 calls each, before and after the change. Rechecks took 2.7 to 3.3 of those, and over half were of calls already mined. Batches held two or three orders, and only 68% of the quotas was used.
  Its ideal, at 66 a second, paid for no following and two calls of checks. With following paid for it is 49, and with `R1`'s seven calls 36.
- **`c7-quiet`** took 10.0 calls for a target of 9. A batch held 1.6 orders, so checks took 7.2 and heads 1.2. Bumps took 0.5.
- **`distant`,** at a tenth of its rate, had a p99 of 147 ms and a median of 87. A batch's median was one round trip, 53 ms, and its p99 was 114 ms, which fits [the wait for a block that is due](calls-of-a-cascade.md#no-second-check).
  A check that meets a new block takes that wait or a second round trip, so 100 ms cannot be met while the promise about its block holds.

## An independent test

An independent tester, a model, ran the two changes to plain orders beside 892d5754 on real processes. The tip's floor rose 600-fold in four steps, on the three default chains, with endpoints up to 200 ms away. Every order confirmed, and waited about as long as before.
With one endpoint of three dead and the base fee jumping, none of 40 orders passed a precondition that had just turned false. Whether that run ever lacked a current head was not traced. No remote key or model chain was tried.
