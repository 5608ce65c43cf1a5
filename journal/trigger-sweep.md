# Sweeping the triggers

**Problem.** Every distinct trigger was read at every block on every endpoint. Every reading went into the log, and each new trigger sent the whole list to the follower again. So a chain took about 9,500, and `R3` asks for 100,000.
The lens does not help enough: 40,000 positions of 34,000 gas are 1.36G gas, and three providers run 1.5G a second. One reading of the book takes all of them for 0.9 s, and Base makes five blocks a second.

**Rule.** Shared calls and the 250 nearest are read at each block, and agreed as before. The rest are read every 6 s, by one endpoint after another, which takes 15% of that gas. Each crossing hurries the eight next nearest.
The leader sends changes, with each call's nearest thresholds, and logs only readings that fire.

| Question | Options | Verdict |
|---|---|---|
| Who plans the reads | The leader, which has the thresholds, or the follower | The follower. The leader's loop would otherwise carry every reading and every call's bytes. |
| Near calls | One endpoint in turn, or agreed | Agreed, against my first plan. The second quickest of 30, 70 and 150 ms is sooner than their mean, a wrong endpoint delays no price, and it is found out. It costs two calls a block on each. |
| A swept value that fires | Believe it, or read it again from two | Read it again, for one more pass. Otherwise a wrong endpoint sends a third of the book to be checked in each round. The same goes for a first lack of a value, or one low cap on gas would make every trigger direct. |
| Whose turn | By block, or counted for each call | For each call. With a round of 30 blocks and three endpoints, one call would always meet the same. |

Only the chosen options were built.

## What each change gained

`R3`'s 40,000 positions, but with 20,000 resting stops (100,000 in the first row) and three executors, on four cores of a busy machine. Each figure is one run with a new seed, so small differences mean nothing.

| Build | Share of the quotas at rest | Crossed positions due, s | Drifting one due, s | First stop sent, s |
|---|---|---|---|---|
| The first sweep | 0.34, 0.28 | 2.1, 1.3 | 1.1, 2.7 | 1.5, 0.65 |
| A crossing hurries 8 in place of 128, and the sweep leaves one pass to the checks | 0.34, 0.27 | 0.30, 1.2 | 5.9, 0.7 | 1.6, 1.5 |
| Reads fall due in steps, and so are fuller. From here on there were 16 keys. | 0.25 | 0.28 | 4.1 | 0.40 |
| With [cheaper following](cheap-following.md) | 0.11, 0.28 | 0.32, 0.28 | 4.9, 3.4 | 1.6, 0.36 |
| The final rule, beside the whole million stops | 0.11 | 1.75 | 1.7 | 3.2 |

All `eth_call`s together took 0.08 to 0.09 of the quotas wherever I counted them. The rest is receipts.
The first stop **misses its 0.5 s** in most runs. In one that I traced, its check began 141 ms after the block. But 13 lanes then made 730 calls at once, which is nearly twice a second's quota, and the quota had not been learnt. Eleven checks ran out of time, and so did the next round.

With 100,000 positions all were accepted, on 0.27 of the quotas. The 1,250 crossed ones were due in 2.3 s. The largest executor had 316 MiB, and the largest store 527 MiB.
In `BenchmarkBook`, a pass takes 1.7 ms with 10,000 triggers and 7.4 ms with 100,000, and the heap is 7 and 68 MiB, the rig's own included.

**Direct triggers behind a quota.** With 3,000 of them and 300 calls a second, three stops were sent after 21 s, 24 s and over 60 s. The sweep alone gave 25, 26 and 42 s, since 32 near ones at each block took the quota.
With only two near while their sweep is behind, it was 6, 7 and 7 s.

## What went wrong

- A hurried trigger first left its place in the round. While the price kept falling, nearer ones were hurried again and again, and a distant one starved. It now stands in both lines.
- A trigger could be reported twice in one observation, and its stop then had two `queued` events. The simulation found that. The leader now logs one reading for each call.
- I left out the sweep's canaries, and saved nothing: the one for state overrides had already replaced the other.

**Cost.** A far trigger can miss a move that is over within 6 s. In a cascade that uses up the quotas, the oldest reading grew to 12 to 18 s.

## What a tester found

An independent tester, a model, rested 1,500 to 114,000 positions, let one drift across each second, and judged by the chain. No stop traded twice or wrongly. Stops fired within a round through elections, killed followers, reorgs, churn and revisions,
beside slow and huge views, with one endpoint of three lying, frozen or slow, on go-ethereum and anvil, and through an upgrade from version 5. The limit refused with 429. Each figure below is one run on a busy machine.

| Find | Mend | Before | After |
|---|---|---|---|
| At a tenth of the quota, a read that lacked budget was taken for a slow one and divided. Each part cost as much as the whole. | Such a read stays whole, a sweep that is behind fills its reads, and a trial has two parts in place of 16. | Of 15 stops, 1 fired within the 30 to 45 s that they were given, and 1 of the next 15. | 10, and then all 15, within 17 s |
| Triggers that hold and fire nothing took all 250 near places. | They have 250 of their own. | Beside 300 of them, 6 of 6 near stops missed a dip of 0.4 s. | None of 6 |
| A new follower reset the oldest reading's age. | The leader keeps it until that follower has read every call. An election still resets it. | 3 s, where it was 27 | |
| The sweep swamps a slow endpoint. | None: [bug 170](bug-170-sweep-swamps-an-endpoint.md) | | |

Keeping reads whole gave 10 and 9 of 15 by itself, and filling them as well gave 8 and 5, so no gain showed from that. The near calls were still set aside after one miss, and came back in 16 reads a block. Trials of two parts ended that.
Stops are still late in the first 45 s after such a fall, with the quota not configured.
It read the changed tests of the scheduler and the ledger, and changed no expectation.
Not tried: books with `append`, flags or guarded orders, 12 s blocks, two shards, and the page in a browser.

## The first stop of a burst

A trace of `R3` showed 13 lanes begin their checks within 9 ms. Each got a part of its calls through the quota, and had to ask again for the rest. So 32 orders now go ahead alone, until one is signed.
These runs had 24 executors and 20,000 resting stops, on seven cores of a machine that was heavily overloaded.

| | First stop sent, ms | The cascade's time, s |
|---|---|---|
| All at once | 460; 584; 1,550; 1,660; 2,197; 2,319 | 12.2 to 19.8 |
| With 32 ahead | 371; 427; 670; 727; 1,082; 1,144 | 12.4 to 19.3 |

On a quieter machine it was 464 ms without, and 491 and 508 with. So the longest waits are halved, but **0.5 s is still missed** in most runs. Traces show two causes.
A block that comes during the check brings a second one, for 130 to 190 ms. And a follower makes one pass at a time, and reports readings only with that pass's blocks, so a slow pass made a stop due after 470 to 600 ms in place of 150.
Reading near triggers apart from the blocks would mend the second, and is not built. Where distant endpoints have no quota, the rest of a burst loses up to 400 ms. That cost was not measured.
In five of the twelve runs, two of them with 32 ahead, crossed positions took 3 to 19 s to fall due. [Bug 198](bug-198-a-move-outlasts-its-follower.md) has the cause of such waits.

## A stop in 125 ms: not built

With endpoints 50 ms away, a stop is sent 164 to 177 ms after its block. Of that, 150 ms is on the wire: 25 for the head, 50 for the read, 50 for the check and 25 for the send. So only dropping a round trip reaches 125.

| Option | By arithmetic |
|---|---|
| Check a nearly due stop beside the read | 115 ms for that stop, at about nine calls a block while it rests. That is 4% of the quotas, or half of what the whole book takes. `R5`'s stop is 1 to 10% from its price, where a real book has thousands. A limit that can be afforded would not take it in, and taking the nearest stop at any distance would help only the benchmark. |
| Ask for the trigger at `latest`, timed to arrive just after the block | About 120 ms for every near stop, but only where a provider gets blocks to within a few milliseconds, as in the simulator. |
