# Bug 832: beside a long queue, an election took the shard down

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A million stops had fired under a suspension, and the leader was killed. An urgent order on another chain waited 39 s, while three leaders resigned as stalled. Beside 1.75 million the shard was not back after 136 s.
A second `suspend add` did the same with no fault.

**Cause.** A term began with a walk over the whole book, two sorts, and a ticket for each queued order, all under the store's lock. The first step then put them all to sleep. That outlasted the stall timeout, and the next leader started from nothing.

**Fix.** Every store keeps its queued orders in a tree, by chain, priority and age. A new leader *reviews* each chain's, 1,024 orders in a step, and hands orders out meanwhile. An order that changes, or is read, gets its ticket at once.
A change of the suspensions or of the policy begins the same review. Two rules keep the order of service: a priority waits until the review has finished the higher ones, and an order of an exclusive tag or an `oco` set until it has reached that order.

Whatever else visited many tickets in one step now does a part in each: waking sleepers, setting orders aside, and the sweeps of [bug 356](bug-356-work-by-the-size-of-the-book.md).

| Not chosen | Why |
|---|---|
| Walk the book by ID, with no tree | An urgent order may have the last ID, and an exclusive one could not go until the walk had ended. That still grows with the book. |
| Build the queue outside the lock | The ledger goes on changing, and nothing could be signed until the two were joined. |
| A longer stall timeout | The shard would be down for as long, and a leader that really hangs would stay. |

**What failed first.** With bounded steps alone, the order still waited 4 to 6 s, and leaders still resigned. The leader now asked for its next step at once, and the store's timer ran each in a goroutine of its own.
Every message added one more of those, and none ever left, so the line for the lock grew until an entry waited in it past the timeout. One goroutine now makes those steps. The simulation could not have shown it, since it has no lock.

A suspended order also stood in its line until a lane was offered it. While a million urgent ones fired, an urgent order of the same chain waited 19 s behind them. It now sleeps from when it falls due.

**On real processes.** All nodes shared eight cores of a busy host. The times run to the urgent order's block, with one every 100 ms, and each row is the worst order of one or two runs.

| Queued stops | Event | Before | Now |
|---|---|---|---|
| 1,000,000, suspended | They fire | 14 s | 1.2 s |
| | The leader is killed | 39 s | 0.9 s |
| | A suspension is added | 13 s, beside half as many | 0.5 s |
| 1,750,000, suspended | The leader is killed | Not back after 136 s | 0.7 s |
| 1,000,000, not suspended | The leader is killed | 18 s, beside 850,000 guarded ones | 0.6 s |

`BenchmarkElectionBesideALongQueue` times the first signature from the leader's death: 0.90 and 1.17 s. A store had 1.8 GiB beside a million resting stops, and the leader 3.5 GiB once they were queued. One that had led before reached 4.8 GiB while they traded.
In one run of a million guarded and urgent stops, before suspended orders slept at once and with five runnable processes for each core, a leader resigned as stalled while they fired. Orders then waited 2.3 s. That was not traced, and did not come again in the one run since.

**Cost.** The tree takes about 20 bytes for each queued order. `BenchmarkLeader/plain` cannot tell it: 17.5, 19.8 and 22.2 µs an order under the lock before, and 18.1, 19.3 and 20.1 after.
A review takes about 4 s for a million. Meanwhile `max_queued` counts only the orders that it has reached, and an exclusive order or a lower priority may wait for it.

**Tests.** `TestNoOrderPassesOneThatANewLeaderHasYetToTakeIn` fails without either rule. `TestSuspensionsOfALongQueueAreCountedAndChangedInSteps`, `TestANewLeaderTakesInALongQueueInSteps` and `TestSeedsWithTinyLimits` let a step visit four orders for each purpose. Every run of the simulation fails on a step that shuffles more than its limits allow.
