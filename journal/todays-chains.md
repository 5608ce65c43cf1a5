# Base and Arbitrum changed under the presets (bug 162)

**Problem.** A model compared the presets with the chains' sources. Base has made 200 ms blocks since November 2026. Arbitrum One has gone by tip since September, and takes replacements.
BSC keeps a twentieth of each block for payments. Sepolia and Hoodi have Glamsterdam's gas prices. The lab's models had the same old facts, so no test noticed.
With only the model changed, and endpoints 100 ms away, a cascade on Base took 47 s in place of 19.

**What was checked again.** Base's and Chainstack's pages on Denim give the 200 ms and the dates. Arbitrum's pages give the auction by tip. go-ethereum's code gives the gas prices, and a test holds the floor against it.
Base's tenth of the gas and tenfold denominator, Arbitrum's replacement and BSC's share rest on that first reading: the copies at hand were older. Nothing was run against a public chain.

## The true models broke the scheduler

Arbitrum had been "first come", which meant both its fee rule and its ordering. The ordering is gone from the scheduler and from the lab. The sweep then failed on both chains.
Cells are the markets of 8 that met the targets, the median cost over the ideal's, and bumps for each order.

| Signed beyond the next block | Base, five cascades | Base, a flood beside other tags | Arbitrum, the same flood |
|---|---|---|---|
| 750 ms, as on other quick chains | 4; 1.24; 0.59 | 1; 1.23; 0.58 | 1; 1.00; 0.05 |
| Four batches' time, or three quarters of a block (6f8583a0) | 7; 1.18; 0.26 | 7; 1.18; 0.24 | 8; 1.00; 0.02 |
| That only while the last block had others' bids | 7; 1.18; 0.26 | 7; 1.18; 0.24 | 7; 1.00; 0.02 |

Tips now move five times a second. What was signed ahead at a higher tip passed the other tags' orders, and what was signed at a lower one had to be signed again.
The short lead had been Arbitrum's own rule. On every quick chain it would also halve what is signed ahead where nobody competes, and a deep pipeline costs nothing there. So I took the third.

On real processes a bump on Arbitrum then waited up to 2 s behind the send that the sequencer still held. It now goes at once. A call that this sequencer holds and never mines got its no-op after 37 s, since held sends look like an outage at first.

**Still open to gain.** On the old Base a cascade cost 0.99 of the ideal's, with 0.09 bumps an order. It now costs 1.16, with 0.36, and each bump is a check and a send.
The tip follows the last block alone, which suited 2 s. Smoothing it over a second was not tried.

## BSC

The lab now has a model of it, with no base fee and a reserved share that goes unused. Kestrel takes that share off the limit, for tips and for whether a block had room.

| Markets of 8 that meet the targets; median time over the ideal's; bumps an order | A cascade | A flood beside other tags |
|---|---|---|
| The header's limit | 1; 1.24; 0.80 | 0; 3.22; 0.83 |
| Less the reserved share | 8; 0.96; 0.33 | 8; 0.26; 0.27 |

Governance may raise the share to a tenth, which no header would show. Its cost is 1.20 of the ideal's, since the tip is the whole price and Kestrel adds a quarter to the bid that it must pass.

## A preset will be wrong again

The scheduler goes by the block time that it sees, once three spans of 10 s or more in a row agree on one that is half again as long or as short as the configured one. One span would take a halt, or a burst of blocks, for a new pace.
A new leader starts from the configured time. Lanes and endpoints keep it, since their limits bound how long a failure takes to count, and no timestamp should shorten those. So `doctor` names the difference, and says to set `block_time`.

Gas prices go by chain ID. When Glamsterdam reaches another chain, the old prices still cover a no-op and a mark, since the base cost falls by more than the access list rises. A call with much data can then be refused by nodes and not by the API.

## Two small faults of bug 163

- A `max_fee` under the gas times the least price is refused, with a message that says it is no price for each gas. Without a `gas_limit` in the order or its allow entry, only the gas of the data is known, so such a slip can still pass.
- A lane reserves the oracle's L1 fee where that passes `l1_fee_reserve`. Reading it always would cost each lane three calls on each endpoint every 4 s. So only a lane that can spare under 1,000 reserves reads it, about twice a minute.
