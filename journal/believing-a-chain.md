# What the ledger believes of a chain

## Problem

The ledger took each observation for the truth. At `1bfdfe9`, each of these needed one wrong endpoint, one odd file or one input:

| Cause | Result |
|---|---|
| A nonce one too high, or a fork that had lost | A halt that stayed until an operator came |
| A nonce of 2^40, read twice | No later lane's order ended. After 2,000 entries the lane held 512,512 empty slots, and was still growing. |
| The next block's nonce, while the store's clock stepped 3 s | An order that ran failed as `nonce_taken` |
| A wallet sped up an order's call | The same |
| `confirmations = 0` in the follower's file | Orders confirmed at no depth |
| 70 outside transactions of 127 KiB in a block | Every leader was deposed in turn |
| A reorg past 256 final blocks | The chain could never be resumed |

## Where to wait for agreement

| Option | Verdict |
|---|---|
| Follow only blocks that two endpoints agree on | Not built. An endpoint counts as silent after 10 s. No slot would be freed meanwhile, and a dead endpoint may cost only 0.5 s. |
| Read each block again when it is about to be final | Not built. Every new follower would read all of Ethereum's 64 or more open blocks twice, and a halt for theft would wait for finality. |
| Check receipts against the block's `receiptsRoot` | Not built. It needs every receipt with its logs, in each rollup's encoding, and shards read only their own. |
| **Follow one endpoint at once, and mark its blocks tentative** | Kept |

A tentative block moves the cursor and includes orders, which a reorg can undo anyway. The ledger keeps a digest of its receipts. The follower reads it again in the
background, and if the digests differ, the block is undone like any other. Finality stops below the first tentative block, and depth counts only agreed ones.
The follower knows no rule of finality: it reads the tag when asked, and the leader writes the strictest depth into the entry.

## Halts that lift

A chain with one endpoint has nobody to agree with, so agreement alone could not end false halts. Every halt now begins as a doubt, derived from what the ledger
holds, and lifts with it. It stays only when proved, by an agreed receipt or a final block.

- **Nonces.** Only an EIP-7702 authorization uses a nonce without a receipt. It is believed after 15 agreed readings, a second and a block apart. Counting readings needs no clock, and
  survives elections and takeovers. Until its block is final, a lower reading or a receipt takes it back. Past the journal no order waits for the answer, so nothing is skipped until an operator resumes.
- **Forks below a final block.** The ledger used to undo final blocks at once, which made the halt impossible to lift. Now it undoes nothing until an operator resumes.

**My first version still left a halt.** I had pictured a fork that replaces final blocks and then goes away. The simulator's lying endpoint instead forks at the head and
calls its own blocks final, so it is the *return* to the true chain that looks like the reorg. Now a sole endpoint may replace final blocks that used none of our nonces.
With two endpoints that agreed on both forks, the chain really broke its finality, and it halts as before.

**An agreed block proved too much.** One endpoint hid a receipt, and a later block was agreed before the one that lacked it. The gap in the nonces then counted as
proved, and the lane stayed halted. Four of 100,000 seeds at 3ede62b ended so. Since bd070fa an alarm is proved only once every block before it is agreed too.

## A reorg past the remembered blocks

| Option | Verdict |
|---|---|
| Keep every block's record | About 600 MB a day for ten blocks a second and 16 busy lanes, by estimate |
| Keep a few old blocks, ever more sparsely | Existing data has none, and a fork below the first block followed is still lost |
| Read old nonces to find a starting block | Needs old state, which nodes drop while the operator is still deciding |
| **Read the nonces at the head, and count receipts downwards** | Kept |

The fork itself need not be found. Any block will do that has used no slot of an open order.

## Suspecting the journal

Writes can be lost only if every store restarts, so that is when one unexplained nonce halts every chain. A leader that has applied no live leader's command says so in its first
entry, and the mark stays in the ledger until each chain has been compared. Treating every election so would let one dead chain stop the others. A forgotten signature in a private pool shows in no pending nonce, so
for 256 more blocks an outside call to a contract counts too.

The rule for two lanes now asks that the first one's block is not final yet. Before, a lane left halted for a week made the next halt the chain's.

**A recovery suspected its own journal.** A lost transaction proves that the journal lost data, which a recovery knows already. Only the recovery's own halt kept that second halt out.
In seed 242745 an operator's resume shared a command with the transaction's block, so the chain had no halt for a moment. It took the second one, which outlasted the recovery.
Halting again after each operation would have mended the seed, but not the same gap when a fork's halt lifts. Now a proved alarm halts no chain during a recovery.

## Bounds

An outside transaction enters the log as a digest, a part has at most 1,024 receipts, and an observation about 16,000. [Parts](block-parts.md) may therefore divide a signer's receipts: each lane
records how many it has taken from the block. The leader refuses an operation of over 3 MiB, whatever the follower sends.

## Old entries

Entries of formats 1 and 2 are applied by the old rules, in `format2_observe.go`. The chain and parts tests of `1bfdfe9` passed unchanged against it, with their entries marked as format 2.

## What is left

A sole endpoint is believed if it invents or hides receipts, calls a block final early, is wrong when a lane's first nonce is set, or overstates for 15 readings a nonce whose slot stays unmined until finality.
A leader that restarts and wins the very next election looks like a total restart, which costs time only if a chain is down.
