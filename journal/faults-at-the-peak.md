# Where the time goes when a region is lost at the peak

`R4` kills the leader's third of the nodes, slows the nearest provider to a tenth and replaces four blocks, all at once. **It was traced, and nothing was changed for it.** The runs are guarded, on Base with seed 3182555448, on four cores of a busy machine.

Three runs had a p99 of 14.1, 14.1 and 12.1 s, where `R2` takes about 11.2 s and the target adds 2 s. In the first, the urgent p99 was 2.0 s against a target of 1.5. The other two were traced, in ms from the kill:

| Event | Slow run | Quick run |
|---|---|---|
| A new leader leads. | 380 | 40 |
| The chain has a follower. | 420 | 260 |
| The first batch goes out, once the follower has passed the reorg and compared the nonces. | 1,500 | 530 |
| The first order is signed. | 1,870 | 1,240 |

Two things take the time.

- **The slow provider is still the nearest.** In the quick run the follower's first two reports took 270 and 470 ms, where later ones took 80 to 260. The first check ran out of time. An executor first warned of that provider after 1.5 to 2 s.
- **Every lane starts afresh, on all three providers.** In the slow run the second after the kill had 232 reads of nonces, 60 of code, 376 calls and 34 blocks' receipts, while no order was checked. The two sound providers then refused calls too, and the first checks took 370 to 520 ms.

**What to try.** An executor could keep what it has verified of the guard, and of its lanes' nonces, through an election in which it keeps the lane. That needs an argument that nothing which it skips can have changed, and none was made.
