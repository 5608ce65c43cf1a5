# An order's story

**The problem.** A keeper that was built as a new user would build it had a stop that was 134 s late, and it read like one that was on time.
It had no time, block or price of its firing, and no metric measured the main job's own number. The answer had to cost a cascade next to nothing.

## Who knows what

The ledger knows how long each state lasted, and some causes follow from the state alone: a blocked stop waits for its check, a resting one for its trigger.
Only the leader knows why an order is still queued, or still unmined. So the ledger measures, and the leader may explain.

- **The waits add up by construction.** A story is its due time and a total for each cause, and has no other time. The end of the last wait is their sum, which is also the time of inclusion. Whenever the state changes, the ledger adds the time since.
- **In the queue,** each tick notes one cause for each priority of a chain, on a timeline of running totals. A ticket keeps a pointer into that, and takes the difference when its state changes. So a pause costs 100,000 queued orders nothing while it lasts.
  A ticket's own causes, such as its `max_fee` or its source, come from its nap. The sum goes with the write or the ruling that takes it out of the queue, and only if it holds anything but checking and signing.
- **Once signed,** an order has no ticket. Each lane keeps the spells in which something held it up, and those go with the chain's observations. The ledger cuts them to each order's time. A lane without trouble has none.
- **Orders that fare alike share one story in memory.** A story's next version is a function of a few values, and the ledger remembers the last.
- **A plain order stores none while it is first queued,** since `DueAt` says as much. So a submission and its answer are as they were.

| Option | Why not |
|---|---|
| Running totals in the ledger, and a copy in each order | They outlast elections, but know no order's own cause. One that slept for its `max_fee` would be told that it waited for signing. Marking each such order is a write for each change of cause. |
| A list of what happened, in order | It has no bound, and a stop can fail for weeks. |
| The waits in a write of their own, after the fact | One more version of every order. It is kept only for orders that expire or are cancelled after over a second in the queue, since the leader cannot foresee those. |
| 32 bits of milliseconds for each cause | A stop that fires on a wick and rests for 50 days would overflow into the next cause. Varints are smaller too. |
| The time at which the receipt was seen | A call that was mined just before the endpoints died would look a minute late. The block's timestamp bounds it, unless that is before the signature. |

These were weighed on paper. Only the chosen one was built.

## What the first design missed

- **An outage before the firing.** With dead endpoints a stop fires late and is then on time, so its waits say nothing. `unread_ms` is the gap between two readings of any of the chain's triggers.
- **The block of a reading.** The sweep reports a value with a later observation, and a lagging second endpoint moves a read back. So a reading now names its own block.
- **A guarded order that waits for its tries to be final** is `Waiting`, and was said to wait for its trigger. The simulation's rule found that in 5 of 29 guarded seeds.
- **A member that is given up after its block was made,** and before that was seen, had waited past its own inclusion. The audit failed 3 of 36 cascades on busy machines for a late inclusion, and this is the likeliest cause. The excess is now taken back.
- **An order that is checked before it is saved** counted its waits from before it was due, and so blamed a pause for 200 ms too much. One seed in 500 showed it.
- **A stop that fired soon after an outage** blamed that, even if it had been accepted or read since. Trying each cause by hand showed it.

An independent tester then found [six more](bug-716-stories-that-named-a-wrong-cause.md).

## A trigger's last reading

The leader hears only of calls that are near or true. Telling it of 100,000 more every 6 s would cost its lock, and a live call for each read would spend the quota and might differ from what the follower sees.
So a read of a resting stop asks the follower, which answers from memory. It waits 100 ms at most.

## Custom errors

They are spelt out as an order is read. An operator adds a signature after seeing the selector, and expects the same order to explain itself then. Decoding as the check fails would also have covered events.

## The judges

The simulation holds every story against its own chain and log: the firing's block and value, the end of the waits, and causes that cannot have happened, such as more pause than there was.
Scenarios hold a stop up for 40 s by each cause, plain and guarded, and require that cause to have nearly all of it. The audit checks the firing and the inclusion against the chain's history, outside faults. Both have planted violations.

## What it costs

All on a machine with a load of about 90 on 32 cores, four cores a run, where equal runs differ by a third. The later build has a few other changes too. So the profile says more than the runs do.

| | Before | After |
|---|---|---|
| A resting stop in memory | 432 bytes, in the size class of 448 | 440, in the same class. It has no story. |
| An ended order, encoded | | 19 bytes more, or 43 for a stop with three causes |
| On disk, in `BenchmarkLeader` | 566 bytes plain, 615 guarded | 586 and 617 |
| R2 on Base, p99, seeds 1 and 2 | 14.9 and 15.0 s | 14.5 and 15.5 s |
| T1 on the small shape for 15 s, two runs | p50 79 and 57 ms, p99 341 and 229 ms, 1.98 and 2.08 cores | p50 77 and 56 ms, p99 503 and 279 ms, 2.00 and 2.01 cores |

T1's p99 was worse in both pairs, and two such runs cannot say whether that is noise.

The work for each order first took 5% of the leader's lock, in one profile of `BenchmarkLeader`. A ticket found its timeline through its order's spec, which missed the cache, and each write looked up every ticket.
With a pointer to the timeline, and one look at the batch, it takes 1.5%. The review at each tick takes 0.5% of a core besides, whatever the load.
