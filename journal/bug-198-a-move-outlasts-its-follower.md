# Bugs 198 and 200: a move outlasts its follower

**The problem.** Positions that a move crosses must be due within 2 s. [One run of `r3-book` in five took 8.3 s, and `r3-room` up to 22.9 s](guard-figures.md).

**The cause.** I logged each pass of the follower. The move's first orders are checked at once, on quotas that have not been learnt. The follower's next pass then takes over a second, and the leader replaces it.
The new follower knew no values, so it read the whole book in the order of arrival, on what the cascade left to the sweep. That was 1,000 to 5,000 calls a second.
Whatever the old follower had not reported in its first second waited for that. With 12 executors the follower was replaced in six runs of six. In one of `r3-book`, two positions of 499 were left, and took 9 s.
I first suspected that hurried reads died out, or starved behind nearer ones. The traces showed neither.

**Rule.** What is known of nearness outlasts a follower, and a move is read on the budget for following.

- Every 2 s the follower gives the leader a shortlist: the shared calls, and up to 3,250 of the nearest. The leader lists those first to the next follower, where they count as nearest until they are read.
- While a quarter of the near calls cross, the next pass reads up to 1,000 in place of 250, but no more than would take 0.5 s at the last pass's pace.
- A near call no longer waits for a sweep's read of an older block. One that loses its place unread is hurried.

| Option | Verdict |
|---|---|
| Widen to 2,000 while one in eight crosses | Built first. Its last pass found nothing, and took 480 and 750 ms in the two runs that I read. |
| Give a follower more time | Not built. It would delay every real failover, and a killed follower loses the ranking too. |
| A larger floor for the sweep | Not built. The whole book is 3.4G gas, which is over 2 s of all three providers. |

## Figures

These runs had 12 executors, 16 keys, new seeds, and 20,000 resting stops in `r3-book`. Two ran at once on five cores of a heavily overloaded machine, so only large differences mean anything. They are not `R3`'s published figures.

| | Before | After |
|---|---|---|
| `r3-book`, in turn: crossed positions due, s | 9.9, 0.36, 2.6 | 1.1, 1.3, 0.48 |
| Its first stop sent, s | 0.98, 0.73, 0.63 | 1.1, 1.2, 0.43 |
| `r3-room`: crossed positions due, s | Over 12 in all three, with 490 to 615 left when I ended them | **4.2**, **3.5**, 1.3, 1.1 |

Whether the wider read delays the first stop needs a quiet machine. In `r3-room`'s slowest run, the drifting position took 11.4 s.

In the deterministic tests the sweep has no budget after the move. Of 1,250 crossed positions, all fire in three passes. Without the wider read 500 do not, and without overtaking the sweep's reads 375 did not.
On real processes the parts were not measured apart.

**The cost.** Up to 128 KB every 2 s from the follower to the leader, and none of it in the log. A move costs one or two reads of 1,000 views, which share the endpoints with the first checks.
The shortlist is in the leader's memory alone. If the leader and the follower are lost together, the next still reads the whole book.

## Bug 200

A pass reported its readings only together with its blocks. In two traces the follower had read 366 and 554 crossed positions, and was replaced before it could report them. The next found the first 250 within 0.25 s of its start, but had blocks to catch up with too.
So a move that takes more than two passes is due after 3 to 4 s.

**Fix.** A pass whose blocks cannot be read now reports its readings all the same, as one does that is far behind. While blocks keep failing, triggers are read once a second. Their orders are checked at the head, like any others.
`TestCrossedTriggersWaitForNoBlocks` was the expected failure, and passes unchanged. The benchmarks above were not run again. A pass still waits for blocks that are only slow.

**Cost.** One read of the triggers in each second in which blocks fail.

### Is that a guess?

Stops are now signed while their chain shows `not_followed`, and orders must wait when a chain's health is unknown. A second reader, a model, checked the one against the other.

Orders without a trigger were signed then already. What is unknown is how the signed calls ended, and nothing that depends on that goes on: no try ends, so no key, set or tag gets its next turn.
A signature needs a recent head that two endpoints agree on, and nonces there that the journal explains. `TestAnUnfollowedChainSignsOnlyOnWhatIsKnown` takes each of those away, and neither a stop nor a new order is signed.
It passed with no change to the product. Only the text of `not_followed` was wrong, since it said that no trigger fires.

A person's call that takes the very nonce of a journal's transaction is the exception, and is [bug 105](bug-105-call-from-another-shard.md).

## The one stop of `r3-room`

Its wait is not the sweep's. It has the same priority as the 1,249 positions that cross with it, and the quotas pass 50 to 70 orders a second.
In one run every trigger had fired after 1.6 s, and the stop was sent after 14.3 s. Its price has only that one order, so it is ranked like any position, and its place in the line depends on its threshold. Four more runs gave 14.8, 0.58, 0.53 and 6.9 s. Made `urgent` for one trial run, it was sent after 0.92 s.

## An independent test

An independent tester, a model, crossed 500 of 10,000 cheap triggers behind quotas, and killed each executor in turn at the move. The 20 that it sampled were due within 0.3 s each time, and each crossed stop traded once. It tried no heavy views.
