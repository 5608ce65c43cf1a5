# A fence within its lane's means

## The problem

[The restart's fence](restart-fence.md) signed a whole window at once, and each no-op then had all the rights of a stuck nonce. That swamped a quota ([bug 338](bug-338-fence-behind-a-quota.md)) and drained keys ([bug 353](bug-353-fence-drains-keys.md)). The chain's wait for it went by a fixed time ([bug 350](bug-350-one-lane-holds-up-a-restart.md)).

## The rule

A fence is new work, and gets only what is left over. A lane opens no more of it than it can clear, and the chain waits for as long as it moves.

| Means | Bound |
|---|---|
| Quota | No no-op is signed while a slot of the lane is unsent, or any of the chain waits for quota. One write has at most the sends that there is credit for. All lanes' open slots need at most 20 s of the quota. No pool is read while only blocks can end the wait. |
| A quota that is not yet known | The first write has 16 no-ops, and each later one at most twice the last. |
| Funds | Half of the spare balance, bumps included, of which a quarter is open at once. The first no-op tips at most an eighth of that balance, and the others a 32nd together. |
| The chain's patience | It counts from the last nonce that any lane got mined. |

A recovery's fence is paced too, but may spend everything.

## Options

The runs are on processes: Base's model, 16 keys, 100 open `once` orders, `kill -9` of every node, empty pools, and 60 requests a second at each of two endpoints. Each is one run on a busy machine.

| Build | Quota | Confirmed | Oldest nonce | An urgent order is signed after |
|---|---|---|---|---|
| Before | Stated | 20 | Over 160 s | Over 170 s |
| | Learnt | 24 | Over 160 s | Over 170 s |
| Pacing alone | Stated | 43 | 43 s | Over 170 s |
| | Learnt | 100 | 45 s | Over 170 s |
| Pacing, and no reads of pools | Stated | 100 | 24 s | 54 s |
| | Learnt | 100 | 31 s | 67 s |

I had guessed that pacing was the whole fix, and it was in the simulation and with four keys. But the follower read every account and pool every 2 s, which is 66 calls for 16 keys, and following is served first.

| For funds | Verdict |
|---|---|
| Open only as many as the balance could clear at the ceiling | That is one at a time for a modest key, so a window takes a window of blocks. Not built. |
| Lift the bound on a tip in its last turn | A chain that skips everything for 40 s then takes the reserve, as before. Not built. |
| Bound each tip by the balance | **Chosen** |

## Orders need no further bound

I expected a cascade to need the same bound on open slots. In twelve runs of the simulation it did not: 1,000 orders and 8 keys behind about 60 calls a second, with blocks of 0.2, 2 and 12 s, both kinds of pool, and blocks that were full or shunned every call. At most 335 slots were open, and none for 60 s. A check costs more than a no-op, and a stuck lane takes no orders.

## What it costs

- Behind a quota the fence begins only once the open calls are sent. With four keys an urgent order was signed after 37 s, where it had been 30 s. That was before the reads of pools were spared.
- A poor lane needs four rounds of blocks for its fence, where it needed one.
- If miners want more for one no-op than an eighth of a lane's spare balance, its nonce stays open until it is funded.
- A market that rises during the fence shortens a poor lane's. On BSC's model, after 25 s of skipped blocks, it had 15 no-ops in place of 46. A lost call beyond those is within [bug 215](bug-215-rollback-beside-a-down-endpoint.md).
