# A recovery looks up, and never matches

Closes bugs [133](bug-133-revision-hides-a-time.md), [134](bug-134-resume-during-a-replay.md), [138](bug-138-paired-by-a-guess.md) and [14](bug-14-resume-lifts-too-much.md), and the halted lane of [87](bug-87-model-chain-runs.md).
[docs/recovery.md](../docs/recovery.md) describes the result, and [marks.md](marks.md) the mark itself.

## The problem

Nothing on chain said which key a lost transaction had run. Version 5 matched transactions with replayed keys by their calls, and equal calls by their times.
A match was sure only once every client had replayed, so it also called a roll of clients, and the operator had to say how many there were.
Four independent testers, all models, broke four successive rules for revised slices (bug 133). Two found equal orders with each other's hashes (138).
Pauses and halts were rebuilt from what witnesses remembered, and six tests of bug 14 showed cases in which no rule over those memories could be right.

## The rule

- A mined call with our mark that the journal lacks is a *lost call*. It stays in its block's record until that is final, and then in a table of its own, for ever.
- A mark cannot be turned back into a key. So the ledger looks a key up when it meets one: as it is submitted, cancelled, read, freed, or named by `after`. It does the same for an `oco` set.
- Lookups begin when the recovery ends, since only then can no lost call follow.
- An order that was open in the kept state starts no try until it is replayed. That now includes a signed one, whose try the fence makes void.
- A transaction with our mark that the journal lacks starts a recovery by itself, even with every witness gone.
- Every recovery leaves its chains paused.

## The choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| When does a lost call end its order? | When the ledger meets the key. The sweep that ends a recovery meets every open one. | As soon as it is final. That needs an index from marks to a million open keys. It also judges `out_of_turn` while the prerequisite's chain may still be unread. |
| Where does it wait for finality? | In its block's record, so a reorg takes it away with no code of its own. | Among the outside transactions. Every listing, count and hold by call would have had to skip it. |
| What does a recovery do with a replayed order? | It saves it, held, and answers `recovering`. | Saving nothing, as before. A `resume` between two batches then lets the second go first (134), and the ledger must remember unsaved keys for listings and prefixes. Clients that save each batch before the next would have mended only new clients. |
| Does an unreplayed order expire, or lose its set? | No. Both are judged when it is freed. | As before. A client that replays after `resume` would then find that a postponed slice had expired under its old terms. Version 5 had a grace of ten minutes and `--revised` for this, which worked only for revisions that it had heard. |
| What of a revision without a verdict that leaves a set which is won? | It stands, unless its client lists the key as failed. | Asking the operator, who knows less than the client. |
| A restored shard of version 5 | It reads no block, hears no replay and takes no step until `kestrel upgrade`. | Raising itself, which I had planned. It lacks the secret, and a guess would turn every lost call into a stranger's. |
| Lost pauses | The chains stay paused. | Setting them again from witnesses, which is bug 14. Pausing every lane too would cost 48 more commands, and show the operator nothing more. |

## What failed on the way

- **Saving every replayed revision hid a call.** A person had sent the kept revision's call from another shard's address. The saved revision had another call, so nothing held the order any longer.
  I found that by reading the test of such holds. A revision that changes the call is now only noted, and its order stays held until it comes again.
- **The first mark had no tag in its set, and did not cover the call.** Every trader's `bracket` would have been won together, and a thief could have copied a mark onto another call. Both were mended before any mark was signed.
- **Looking a key up twice ended it twice.** The second lookup found nothing left to do, and the order was then freed from a stale copy. Seed 16 of the simulation panicked.
- **A cancellation could be dropped.** A signed order that expired during a recovery kept that reason, and its hold drops an expiry. So in a recovery a cancellation replaces any other reason.
- **An older revision freed an order whose newer one was only noted,** if the recovery ended between the two. That was bug 134 again. The order now waits for the newer one, until that is saved or refused.
- **A cancelled key traded in seeds 10059 and 10678.** Its client went on submitting it, and an operator started the chain before that client had replayed. No store can know such a cancellation, and version 5 would have run it too.
  The manual now says to send the cancellation first, and the simulation's client does.
- **The simulation's client replayed the oldest revision first,** unlike both real ones. It had never mattered. Replayed after the end, an expired revision then ended its key.

## Lanes that the kept state lacks

A key that ran from an unwatched lane could only be cancelled ([bug 130](bug-130-resume-advised-too-soon.md)). A mark needs no first nonce, so a recovery now reads lanes that have not started,
and reads no block for up to 10 s while a configured key still lacks its lane. With a key that was added after a snapshot, 0 of 100 keys ran twice after `resume --accept-unwatched`, with nothing cancelled by hand.
Such a lane still counted as unwatched, until [a tester's mends](signing-keys.md#what-an-independent-tester-a-model-found).

## What a mark cannot show

Two submissions that conflict in one revision, with one call and one set, have one mark. The order shows the one that is replayed first. Its hash and its single trade are right either way.

History from before version 6 has no marks, and needs `adopt KEY HASH` for each transaction. A success there wins the set of every revision that is known, as `--any-revision` did.

## Tests

The simulation's checker now requires these in every run. Its clients replay during a recovery, at its end, or once trading has started again, each a third of the time.

- An adopted order has the key and the revision for which that transaction was signed, and the operator is never asked about a marked one.
- No order that was open when a recovery began is signed before a client has submitted it again.
- No call is signed between the end of a recovery and an operator's word.

`TestEqualSlicesTradeOnceEachUnderTheirOwnHashes` has equal slices, kept and lost, of which some are revised, cancelled or put off. It runs after a restore and after a silent rollback, with a replay during the recovery,
at its end, and once trading has started again. `TestEqualSlicesGetTheirOwnTransactionsWheneverTheyAreReplayed` does so in the ledger, a week later.
These were written with the rule, and not before it. `sabotage.sh` removes the lookup, the hold of a kept try and the pause in turn, to show that they notice: without the first 20 of 200 seeds failed, without the second 1, and without the third 41.

I made rollbacks and restores twelve times as frequent for sweeps. The first, of 2,500 seeds, had 21 failures, all the judge's: it did not know of a set that a key had won unreplayed,
or of a try whose nonce another order's lost call had taken. It now reads both from the chain. The last sweeps had 3,000 seeds, with 6,212 rollbacks and 2,027 adopted orders, and 1,000 more with `-endpoints`. None failed.
Two seeds of other sweeps failed on the judge, both after an adoption by hand whose order was replayed only later: it missed the set that this won (60657), and expected an event as the order learnt its revision (20341).

On real processes the scenarios `restore`, `lost-journal` and `force-recover` pass with no adoption by hand. The drill no longer accepts `fenced` or `nonce_taken` as the end of a sound order.
Version 5's Go client replayed through a rollback of two shards. Five of the testers' earlier scripts pass with their `adopt` left out and the chains made active after `resume`.

## What an independent tester, a model, tried

It played equal, revised and cancelled slices, brackets, lines of `after`, trailing stops, reverts and no-ops on real processes, about 500 keys a run. It opened each mark with code of its own, and held every answer against the chains.
The runs mixed restores, rollbacks with and without witnesses, one shard of two, lost transactions that were mined late or reorganised, a second loss during or after the recovery, killed nodes,
a kept state of version 5, version 5's TypeScript client, and replays before and after `resume`. Others upgraded a cluster of version 5 that had held orders and successors, and took it back to before and after that.
No key or set traded twice in those, no cancelled key ran, and every hash was true. Some had `append`, or went on submitting and revising during the recovery. It did not try a real node, or a chain that is newer than the kept state.
Eight of the earlier testers' scripts pass, with `adopt` and the roll call left out and the chains made active after `resume`. What they require is unchanged.

| Found | Now |
|---|---|
| Keys ran twice beside a signing key that was newer than a snapshot. | See [signing-keys.md](signing-keys.md#what-an-independent-tester-a-model-found). |
| `kestrel upgrade` gave a recovery another cluster's secret without a word, and for good. All 11 lost trades then needed adopting by hand. | Witnesses remember the secret's fingerprint, and the command refuses another unless it has `--new-secret`. |
| An order that showed no call hid its revision too, which the mark gives. A late replay never submits a cancelled key, so that lasted. | It shows the revision. |
| With every witness gone too, a state of version 5 reads marked transactions before it has the secret. | They are adopted by hand, as the manual now says. Nothing runs twice. |

It checked the changed judges of the simulation, the drill and the tests of processes, and found none looser than the rule.
The simulation's client now sends its cancellations before a chain is active. That hides one true case: a key that is submitted again after its cancellation was lost runs.
No store can tell that from a new order, and it takes the loss of every store, so the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong) now state it.

## Cost

| What | Before | Now |
|---|---|---|
| The operator's steps | `fence`, `adopt --unique --in-turn --clients N`, by hand for each ambiguous match, `resume` | `fence`, `resume`, and one command for each chain |
| Waits | Every client's replay | None but the fence |
| Gas | | The mark's, on every transaction and every no-op of a fence |
| RPC calls | | No more. The follower already read each outside transaction. |
| A submission, once any lost call is kept | | Two to four keyed hashes, and as many reads of the disk's filter |
| Disk | Claims, until the end | A record for each lost call, for ever |
| Words in docs/recovery.md | 4,052 | about 2,800 |

The main commit added 1,164 lines outside tests, docs and generated code, and removed 1,381. That is far less than the 1,300 net that I had expected.
About 380 lines stay in `format5_claims.go`, `format5_revised.go` and `format5_restraints.go`, since a replica must still give entries of version 5 their exact effect.

## A kept revision that a replay had replaced

Seed 1567 lost an acknowledged revision, though nothing ran twice. A replay had put revision 1 in the place of the kept revision 0, and the mark then said that 0 had run.
The order showed no call until that revision was submitted, and another spec of revision 0 with the same call came first and took its place. Letting the judge allow that was one option.
But the store had known the answer, so it now remembers the kept revision until the recovery ends. Where the kept state never had the revision, the first spec that fits the mark is still believed.
