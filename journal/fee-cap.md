# A generous first fee cap, and a tip that keeps ahead

An underpriced transaction holds up every nonce behind it. A bump needs a check, a signature and a journal write, and its need
shows only once a block has passed. Under EIP-1559 a high cap costs nothing but reserved balance. A high tip is paid.

All runs are T7 for 25 s, on 32 shared cores with a load average of 11 to 133. Unless a row says otherwise, they use the small shape
at 600/s, and give seed 2284387514 and then seed 2. No run had a no-op or a violation.

## Where the wait came from

T7 had missed its 1 s with a cap of 200 times the base fee. I suspected the reorgs. The witness log showed that forgotten
transactions were sent again within 30 to 100 ms, and that the wait had four other causes.

1. **The tip, on the chain with 1 s blocks.** The suggestion is the last block's floor, and the floor rose 58% a block. A tip of 1.5
   times the suggestion was too low as it was signed. That margin was 0.5% of the price.
2. **One cohort a block.** Only tips under the suggestion were bumped. The next block found the next cohort too low.
3. **Back-off outlived its cause.** A sequencer refused a transaction as too cheap until the resends were over half a second apart.
   Its replacement then waited out that delay.
4. **A held send hid a gap.** After a reorg a sequencer had dropped some nonces. It held each later send for 1 s, and with it the
   read of the pending nonce in the same request. The lane repeated that send and never saw the gap: 2.1 s, in one run.

## What changed

The tip's margin now includes the base fee's latest rise, which fades by half with each block. A climbing base fee means full
blocks, and shows it before the suggestion does. The margin still ends at a quarter of the base fee, and at a steady base fee it costs
nothing. While the fee climbs, a waiting tip that is under twice the suggestion and under half of a new one is bumped early: twice
at most, and never so near a ceiling that the call would become a no-op.

A replacement for a refused transaction is sent at once. Every other repeat of a hanging send is a bare read of the pending nonce.

| | p99, ms | Longest, ms | Bumps | Fees over the least: all; 90th percentile |
|---|---|---|---|---|
| Before (commit c9b3005) | 1,286; 958 | 2,006; 1,974 | 1,447; 1,265 | 1.004; 1.005 |
| After | 21; 21 | 96; 123 | 882; 459 | 1.04; 1.16 |
| Before, standard shape at 3,000/s, seed 3 | 1,202 | 2,070 | 6,904 | 1.004; 1.005 |
| After, the same | 402 | 1,103 | 3,600 | 1.03; 1.16 |

My first version bumped early only what a block had passed over. A batch that was signed just as the block came was left out, and
held its lane for another block: p99 22 and 261 ms, longest 1,009 and 1,018. The test is now the block at which it was priced.

## The cap

With the new tips, and `--set chain.fee_headroom=N`:

| Cap, times the base fee | p99, ms | Longest, ms | Bumps | Fees over the least, all | RPC calls per order |
|---|---|---|---|---|---|
| 2 | 2,235; 2,347 | 3,064; 3,125 | 4,102; 2,927 | 1.06; 1.05 | 5.7; 5.4 |
| 8 | 674; 303 | 1,042; 1,012 | 1,465; 1,268 | 1.05; 1.04 | 5.0; 5.0 |
| **200** | 21; 21 | 96; 123 | 882; 459 | 1.04; 1.04 | 4.9; 4.8 |

With the old tips, a cap of 2 gave 2,061 ms and 2,543 bumps on the first seed.

The generous cap wins on wait, and it also pays less, since every bump must raise the tip. The simulated chains keep 200. Ethereum's
preset keeps 8: its base fee rises at most an eighth a block, so that lasts 17 full blocks, and the cap is reserved from the balance.

## What remains

- If the floor jumps by over half before any block shows a rise, what is already signed waits one block. That is the 402 ms above.
  Only a margin that is paid at all times would remove it.
- The longest gap is still 5 to 7 s, and inclusion p99 is 6 to 8 s. In the 7 s gap that I traced, the nonce was mined, a reorg undid
  that 3 s later, it was includable again in 40 ms, and the slow chain took 3 more blocks.
- A chain with no base fee gets no margin. The new rule has run only against simulated chains.

## When miners want more than nodes suggest

The independent check raised the tip floor 20-fold and left the suggestion alone. Each blocking slot cleared in 1.3 s, so no audit
objected, but the next began again from the suggestion: 0.8 slots a second, and 7.5 simulated minutes for a lane of 200.

A lane now bumps its open slots to a tip that had to be paid, once the following slot is passed over too. One held nonce therefore
raises nothing else. It does so only while blocks are under half full. In full blocks, our own lanes would outbid each other, each
starting from the last one's winning tip, up to the ceiling. The same lane now clears in under 30 simulated seconds.

The first version (`0202190`) kept that tip for a minute, for new orders too. The same check then made two unrelated stalls in a
row: the lane took 900 times the suggestion for the market, and an order with a modest `max_fee` expired unsigned. So the tip now
applies only to slots that were open, and only within their ceilings. Under a lasting hidden floor, each new lot of orders climbs again.
