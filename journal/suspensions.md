# Suspensions

**The problem.** An independent tester, a model, could neither stop one function nor try Kestrel beside the keeper that it was to replace. Taking a function off the allow list refused its new orders, cancelling a prefix spent its keys,
and on a paused chain nothing was checked.

**The design.** A suspension is a rule in the ledger, which `mayStartTry` applies to every try of either route. Setting one changes no order. A due order that it covers stays `queued`, and sleeps in the scheduler.
A lane checks it until it passes, and the order records its first failure and its first pass. So it costs at most two changes, and no event.
In version 8 that was a [sift](blocked-stops.md), and a lift went by it. The first three rows below are of that time, and [the second was wrong](a-lift-rests-on-no-check.md).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a failed sift end an order, or send a stop back to rest? | No. It gets its real check when it is released. | A sift is one endpoint's word, and can differ from a check. A stop whose price has come back must also stay known as fired. |
| Which orders would have gone? | Those that have passed, and those that are due with no verdict | Only the passed: an outage of the endpoints would release trades that the other keeper has made. All that are due: a stop-limit whose limit never held would be cancelled, and its trader left bare. |
| Does a revision forget a pass? | No | The other keeper may have made the key's trade on its earlier terms. |
| How is a pass tied to its suspension? | By the indexes of their log entries. It counts until the chain has no suspension. | Only for those set by then: a tester replaced one, and its passed stops traded. By time: clocks can go back. By clearing it at the lift: that would change every order that is released. |
| Does a lift cancel a watch's runs? | No. They are counted, and named apart ([686](bug-686-runs-were-not-counted.md)). | The watch would make another at once. A run needs a fresh answer, so its resolver already knows what has traded. |
| Does a removed watch suspend its runs? | No, it [cancels them](watches-in-the-ledger.md) | Nothing would ever resolve them again, so releasing them could only sign stale terms. |
| What does `add` take for a slip? | [One that neither the allow list nor an order bears out](bug-687-a-suspension-of-nothing.md) | |
| Where is the report made? | In the Go client, from the listings of open and of failed orders | A list kept by the suspension: a write for each pass, for a report that is read a few times. Open orders alone: beside a live keeper most that passed are soon cancelled, by their client or their watch. |
| Are top-ups covered? | No | What is signed may need them to finish. |
| What stops a delayed copy of a lift? | It names the entry that set the suspension, in each shard | By name alone it would end the next suspension of that name. |
| And of an `add`? | It names [the shard's last lift](bug-750-a-suspension-comes-back.md) | At first nothing did, since it "only suspends again". |
| Cancelling a million orders | 4,096 to an entry, with the suspension in force until the last | |

These were argued on paper, and none was measured. With no suspension, a try costs one test of an empty list.

**Evidence.** The simulation requires that no order gets a try between the entries that set and lift a suspension which covers it, and catches a planted violation. Its storms with a watch draw suspensions and both kinds of lift, with restores and two shards.
The first run panicked: a sift took every order for a stop.

**The guide was followed** on real processes, with two shards, the guard, a watch and a scripted keeper that traded from outside. Each of 13 traders had one fill, and the watch's four stops closed.
The other keeper also traded two stops on a wick during an outage of the endpoints. Kestrel never saw them fire, so they were in no count. The manual had offered `--cancel` as a quicker way to take over, which would have left both to trade again.
So the guide now cancels by the other keeper's records alone, and adds the rest of an `oco` set, which Kestrel cannot know to have been won. With `after` and with a restore it [still traded twice](bug-720-a-takeover-that-trades-twice.md).

## Limits

- Nothing is checked while a chain is paused or has no working lane. A pass says nothing of fees, funds or the policy.
- A failing order is checked every 2 s at best, so the report can miss a shorter pass. The lift does not go by it.
- While any suspension stays on a chain, a later `--cancel` also takes the unsigned orders that were due under one which was released.
- An order that was signed before the suspension is in no count. `--cancel` lets its call be mined, and [allows it no other try](bug-962-signed-anew-after-a-lift.md).
- Orders are checked alone, so the rehearsal shows both members of an `oco` set as passing, and nothing that waits `after` another.
- `suspend list` visits every unsigned order.
- A restore brings back the backup's suspensions. The recovery leaves the chain paused.
- The report needs its suspension in force, and goes through every order ever saved, since no index has the failed ones. With 200,000 stops, of which 10,000 had passed, it took 6.6 s and the counts 36 ms, in one run on a busy host.
