# Watches in the ledger

**The problem.** Most venues keep their orders on chain, and Kestrel could not see them. An independent tester, a model, wrote a keeper from the manual. It lost one stop to a reorged cancellation, since a cancelled key is spent for ever,
and another to a reorged update. The second try needed a log follower, a state file and generations of keys: one unreplicated process in front of five stores, and exactly-once rested on it.

This page is the stores' half: how a resolver's answer becomes an order. The follower's half reads the logs and asks the resolver.

## The design

| Part | Decides | Keeps |
|---|---|---|
| `ledger/subject` | What one answer calls for: a new run, a revision, a cancellation, a pause or nothing | Nothing. It is a pure function. |
| `ledger` | Whether that happens, by its ordinary `submit` and `stop`. It signs no run that is not on its subject's last terms. | Definitions, cursors and subjects, in table `n` |
| `dispatch` | Which answers the log needs, which to ask for, and whether one is fresh | Only what a new leader can learn again |

**That a version trades once rests on none of this.** A run's `oco` set is its chain and version, under its subject's tag. So the rules for sets cover failovers, a watch that is removed and added again, and a lost history, whose marks name the set.

The leader asks the same pure function whether an answer would change anything, and proposes it only then. So a refresh costs no entry, and there is no second copy of the rules.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What marks a run? | A reserved tag, and the name that submitted it | The planned `Spec.Watch` would have protected the key, and not the tag. Any client's order with that tag could have won a version's set, or held its turn. |
| What is in a run's key? | A number, which skips keys that exist or that a lost history ran | With the version too, three words of subject overflow 256 bytes. Whether a version has traded is read from its set, so the key need not say. |
| Who lists subjects for the slow round? | The leader | The follower would have needed the whole table at each lease, in pages. It now keeps no list. |
| Who makes an answer's digest? | The leader, and the log carries it | Replicas that hashed the spec themselves would fork as soon as one build had another field. |
| Where is an answer's age tested? | When the run is handed out, as a condition's is. The signature follows within `max_check_age`. | At the journal too, slow endpoints could need more than `max_head_age` for answer and check together, and the run would never go. An answer that contradicts it is still enforced at the journal. |
| Is a young answer enough? | No. It must also be from the block that fired the run or later, and from no block before the subject's last trade. | A trader who moves a stop in the block that crosses its old price would be filled. And a version that appeared while the last run was unmined would go although that run had settled it. |
| A fired run gets new terms | It stays in the queue, in its place | A client's revision rests again. With terms that change in every block, such as a debt with interest, it would fire, be resolved, be revised and rest for ever. |
| A signed run is no longer owed | It is left to its try for two more blocks, or until that needs a fee bump. The ledger then cancels it, so the slot gets a no-op. | At once: every trade closes its subject before the ledger has its receipt, and anyone could cost a carrier a no-op. Never was the first build: an independent tester, a model, saw Kestrel's own bump get a cancelled stop mined, and after that was mended, the runs behind a stuck one. At finality would be minutes too late on most chains. The price is that a stuck carrier is lost to one member, and that terms which change in every block turn a bump into a new run, after finality. In congestion the tester saw no trade in 30 s, where a bump took 4.5 s. A later expiry alone is now excused, and so is whatever moves under [an intent](bug-640-a-run-whose-data-moves.md). |
| A fee bump without a fresh answer | The leader leaves it out of its write, and asks | Refusing the write would hold up the no-ops in it, for as long as the resolver cannot be read. |
| How does a recovery's hold end? | By a revision on a new answer | A repeat does not free an order that awaits a later revision. |
| Do runs retry reverts? | No. Each revert ends the run, and the subject counts it. | Two counters would multiply. |
| Runs that fail unsigned | Pauses of their own, from 1 s to 5 minutes | Without them, an order with no trigger whose call reverts makes a key at each round trip. |
| A new version at `max_runs` | It takes the place of the subject's old run, which is cancelled early. So does a thirteenth open run. | Dust would otherwise take the place of any loan that moves. After a reorg the old version just gets another run. |
| Removing a watch | No run gets a new try from that entry on, and all are cancelled, 2,048 subjects to an entry | Suspending them is [worse](#why-a-removed-watch-is-not-suspended). Nothing is lost: adding the watch again arms each version that has not traded. |
| A command that is delayed, as by a paused executor | It carries the position that each shard had, and changes nothing at another | Without that, a late copy of `add` would bring back a watch that has been removed, and trade. |
| A name that comes back with another number of words in its subjects | Refused, so the ledger keeps that number for ever | Its subjects would have new tags. An independent tester, a model, traded every version again that way. |
| A second watch on the same contract and resolver | Refused | Its sets have another tag, so each version would trade twice. |

## Why a removed watch is not suspended

The plan for version 8 was that a removed watch's runs are [suspended](suspensions.md): none is signed, and what is signed finishes. But nobody asks a removed watch's resolver, and a signed run may need fee bumps.
So that was built (9e1b5238), and played in the simulation, plain and guarded. A run is signed while tips are 50 times the usual, the watch is removed, and the trader then cancels the stop.

| The signed run | What follows |
|---|---|
| Finishes, as under a suspension | Kestrel's own bumps get the cancelled stop traded. |
| Is suspended, and gets no bump | It blocks its lane for 37 s, until it is given up as stuck. |
| Is cancelled | No trade, and the lane is free after 6 s. |

Unsigned runs could be kept without that harm, but to no use. They can only be released on new answers, and their triggers would be read meanwhile: most of 4% of three providers' quotas, for 40,000 loans.
Adding the watch again arms as many in 36 s. An operator who means to come back suspends the watch's prefix instead, which keeps every subject current.
`TestARemovedWatchsSignedRunNeitherTradesNorBlocksItsLane` and `TestASuspendedWatchKeepsItsSubjectsArmed` hold both.

## Evidence

`TestNoVersionTradesTwiceWhateverIsAnsweredMinedOrLost` plays a venue that takes any call, and a resolver that says anything. It draws plain and guarded routes, reorgs, no-ops, changes, removals and restores.
Each game runs on a store that restarts after every entry too, and the checksums must agree. 1,000 games passed. It was written after the ledger's code, and not before. Four faults were planted by hand, in 48 games each:

| Planted | Games that failed |
|---|---|
| Runs have no set | 48, of which 41 by a second trade |
| A lost history's sets are not looked up | 15, by a second trade |
| The journal takes a run that is not owed | 48 |
| The watch does not see that a version has traded | 48, none by a second trade: the set alone prevents that |

The simulation then found three faults in the leader, all of them subjects left unarmed, and none a second trade. Each came from soft state that was trusted too far.

| Fault | Mended by |
|---|---|
| An epoch outlasts an election, so a report meant for the old leader moved the cursor past answers that it had lost. | Reports name the link that they were made for. |
| A grant overtook a report on its way to the log, so the ledger dropped it. The leader had already crossed off its subjects, and kept its cursor for the next entry. One seed of 1,500. | It asks for those again, and a new link forgets that cursor. |
| A subject that found the disk full waited for the slow round, and after the first mend did so if an election came between. | It is asked for after 5 s, and by each new leader. |

Stops on the toy venue, with one store, two executors, 8 keys and the default simulated chain, all on four cores of a busy machine. The simulated endpoints run the resolver on those same cores. These are single runs, and none is behind a quota.

| | Through a watch | The same stops from a client |
|---|---|---|
| 40,000 found in old logs and armed | 3.8 to 4.5 s | |
| A new stop, from its block until it is armed | 23 to 284 ms | |
| 40,000 guarded, from the price until all are mined | 7.0 and 7.8 s, and after the change below 8.6 and 8.7 s | 4.0 and 4.3 s |
| 10,000 plain | 7.0 s, and after it 4.0 and 4.7 s | 4.1 s |

A fired run is [resolved once](watches-in-a-cascade.md) before it is signed, and one pass over 40,000 takes about 4 s here. That is most of the gap to a client's stops, and it is the price of signing only on a fresh answer.
The first build also resolved each subject when its trade was mined, when that was final, and when the block of its closing was final. The last two could change nothing, and are gone. The times show no sure gain from that: they moved both ways.

## Not built

- **A change of every shard at once.** Each has its own copy. A change that reached only some is answered as unknown, and the watch shows which shard differs.
- **A run that traded only in a lost history** has no order until someone reads its key, and no event before then. Its version is shown as traded.
- **A restore brings back the backup's definitions,** also of a watch that was removed since. The recovery leaves the chain paused, and an operator must look.
- **A subject that opens again without a log,** after a day closed, is not found. A shard of 500,000 subjects [forgets closed ones sooner](bug-1130-a-large-watch-loses-others-subjects.md), and then drops others, with a warning, and `watch change` reads the logs again.
- **The preview of a change** resolves 250 traded and 250 closed subjects in each shard, and counts the rest. It knows nothing of forgotten ones.

`wire.Watch`, and the ledger's `watch`, are older names for a trigger call. They are no part of this.
