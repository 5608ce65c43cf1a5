# Firing a large book

**Problem.** One move that crossed 500,000 stops took [13.4 s to fire them](where-the-time-goes.md#pushed-to-its-limits). The target is 3 s, with no election.

**Result. It is up to twice as quick, and the target is missed:** 3.1 to 5.3 s where a store has four threads. These are `BenchmarkFiring`'s runs on a quiet virtual machine, four side by side with eight cores each.
It fires the same number in 200 markets of Base's model, without providers. The first run in each column of three was also the machine's first of that size.

| Seconds until none rests | The release | Now |
|---|---|---|
| Three stores of four threads, guarded | 6.5, 6.8 | 5.3, 3.9, 3.3 |
| The same, plain | Not run | 5.2, 3.7, 3.1 |
| Five stores of two threads, guarded | 9.8, 8.7, 13.4 with an election | 9.3 **with an election,** 5.2, 4.3 |
| An urgent order's longest wait meanwhile, with three stores | 0.23, 0.46 | 0.13 to 0.20 |
| The same with five | 0.53, 0.42, 5.95 | 0.52, 0.44, 0.30 |

That election was not traced, and its logs are gone. An earlier machine gave the release 11.6, 7.6 and 7.1 s with five stores. The command behind the 13.4 s was not run again at its size.

| A million stops have fired, and the leader is killed | Seconds until an urgent order is signed, for a target of 2 |
|---|---|
| They are suspended (`BenchmarkElectionBesideALongQueue`) | 0.37, 0.66 |
| They trade, guarded and plain. One plain run was still firing. | 0.41, 0.40; 0.57, 0.80 |
| Killed halfway through the firing, on four busy cores | 1.47 |

[Bug 832's fix](bug-832-a-new-leader-and-a-long-queue.md) had already met that target. Leaders that resigned with no fault had three causes: bugs [1020](bug-1020-a-firing-on-a-starved-host.md), [1021](bug-1021-witnesses-in-line-for-the-lock.md) and [1022](bug-1022-reads-of-ended-orders.md), which is open.

```sh
go test ./internal/store -run '^$' -bench Firing -benchtime 500000x             # the leader's lock alone
go test ./test -run '^$' -bench '^BenchmarkFiring' -benchtime 1x                # real processes
go test ./test -run '^$' -bench '^BenchmarkFiring' -benchtime 1x -fired-stops 1000000 -fired-kill 15s -fired-watch 25s
```

`-queued-nodes` gives the last two another build, and `-fired-stores` more stores. Unless a figure says otherwise, it was taken on four cores of a shared machine with a load of 25 to 75.

## The least that it could cost

An operation holds only the readings, about 70 bytes a market, so the log and the network cost nothing but round trips. A stop has rested for long, so nearly all the rest is waiting for memory.
One wait takes about 130 ns here, and about eight can overlap if their addresses are known.

| Step, in µs a stop | The least | At first | Now |
|---|---|---|---|
| Find it, and see that it is armed: three cache lines | 0.1 | 2.1 | 0.4 |
| Fetch the rest of it: about fifteen more | 0.3 | Among the others | 0.7 |
| A new version of 448 bytes, its story, its event and its checksum | 0.4 | 2.5 | 1.2 |
| Take it out of the trigger index, and put it in the queue's | 0.2 | 2.5 | 1.2 |
| **The ledger, on every store** | **1.0** | **7.4** | **3.5** |
| The leader's ticket of 896 bytes, two maps, two trees and a book | 1.0 | 4.1, after the ledger | 3.5, beside it |
| Waiting for the commit | 0 | One round trip for each 6,000 | Hidden, if it is under two operations' time |
| A checkpoint and its compaction, on other threads | Can wait | 3 to 4 | After the firing |
| Collecting a heap that doubles, on other threads | | 1 to 3 | The same |

So the limit is about half a second. The first column is an estimate, and the others are from one profile each.

## What each change gained

| Change | By itself |
|---|---|
| The index holds each threshold, where it pointed to the order's. Stops are fetched in runs of 64. | The ledger's time, from 7.4 to 3.5 µs. The two were not timed apart. A million stops take 24 MB more. |
| The dispatcher takes the stops while the operation goes on. It did that only between operations. | 3.5 µs. With the first, the lock's time went from 12.0 to 4.5 µs. |
| The next operation is proposed before the last is applied. | A trace had shown the leader waiting for commits for 1.05 of 6.2 s. Runs took 8.4, 7.6 and 6.5 s before, and 6.0 after. |
| From version 9 an operation fires 2,000, and three are under way, in entries of their own. | None in the whole time. It keeps [a starved leader in office](bug-1020-a-firing-on-a-starved-host.md), and an order waits behind 6,000 stops at most. |
| A checkpoint waits for a firing, for up to 10 s or 600,000 changed orders. | 7.9 s before and 5.5 after, in one run each. It moves that work, and saves none. A crash just then has up to twice as much to replay. |
| A watch is searched only for the comparisons that it has. A digest allocates nothing. A stop that changes nothing of its tag leaves the trees alone. | Each was 0.1 to 0.3 µs of a profile. That is too little to time here. |

[Smaller operations had lost](bug-665-an-urgent-stop-fires-last.md) because each waited for its commit. Urgent stops still fire first, and up to version 8 no entry has another effect than before.

**A flaw that this mended.** Whether an operation had left stops was one flag on the chain. Another observation in the same entry cleared it, and the rest then waited for the next block. Each outcome now says so itself.

**The neighbours.** The build before and these changes alone ran in turn, with the `small` shape and 16 keys. Every audit passed.

| On Base | Before | Now |
|---|---|---|
| `R2`'s first send, ms | 447, 523, 538 | 379, 424, 393 |
| `R2`'s p99, s | 15.3, 13.0, 12.5 | 13.3, 12.8, 12.6 |
| `R9`'s p99, s. The second run of each pair was mostly the slower, whichever build it was. | 15.9, 17.0, 17.7, 22.2, 18.8, 17.4 | 16.9, 17.0, 19.2, 17.7, 17.7, 16.8 |

`R3`, `R4` and `R8` were not run for this.

## What lost

| Tried | Result |
|---|---|
| The readings ride at the end of every entry, with 6,000 to each (389b6585) | Everything else then waits behind two operations, and for a place in the log. On a quiet machine an urgent order's longest wait was 0.46 to 0.98 s, against the release's 0.34 to 0.66. |
| Sort an operation's stops by ID, so that each joins the end of every tree | The sort took 0.4 µs, and the trees saved about as much. It would also have changed the order of events. |
| Look a run's tickets and tags up first, so that the maps' waits overlap | The lookups took as long as before, and the extra loop 0.5 µs. |
| Huge pages for the heap, a fourth time | A tenth to a fifth less CPU in one pair of profiles, and no gain in the time that the machine's noise would show |
| Give tickets only later, as a new leader's review does | Not built. A stop would count as fired sooner, and reach its line no sooner. |

**Wrong guess.** The lock's 4.5 µs promised 2.3 s, and five stores on eight cores took 4.5. There the cores bind: every follower fires, saves and collects too.

## What stands in the way

1. **The leader's ticket.** In a real leader's profile the dispatcher takes 2.8 s beside the ledger's 2.4, so it sets the pace. A stop gets 896 bytes, most of which only an order in trouble uses.
   That is also nearly half of the 2,000 bytes that a firing allocates, and so brings on the collection. A small ticket with the rest behind a pointer would touch every file of the scheduler, and was not built.
2. **Scattered memory.** The stops of one market lie all over a heap of a gigabyte. Finding one's entry takes 0.7 µs even in a run, probably for the page tables of a virtual machine.
3. **Cores.** The leader needs two threads for the firing and one for the collector, and each follower nearly as much. Five stores on eight cores have less.
4. **Distance.** 6,000 stops are under way at once, so a commit of 60 ms would make it 5 s. More would keep an urgent order waiting longer. That was not measured.
