# Overload: seven ways to collapse

Each of these was a state that fed itself: once a stall had put the cluster in it, the ordinary load kept it
there. Runs are 20 s at 30,000 orders/s on a 32-core machine that ran nothing else, unless they say otherwise.

## 1. A connection for each waiting order

The first run at 30,000/s, on a shared machine, carried 16,000/s with a p99 of 18 s. The client's process used
10 cores, a third of that scanning goroutine stacks. With HTTP/1.1, a stall of 250 ms is 7,500 connections, and
then each of them hedges.

The Go client now joins the submits of each millisecond into one batch request. A lone submit goes at once. A limit on
requests in flight was the other candidate, but a hanging executor would hold its places; a limit by time has no such
state. fasthttp would have saved a quarter of the server's cost for each request ([api-codec.md](api-codec.md)), and
nothing of this.

## 2. Checks that are all too late

With 160 lanes and batches of 256, a backlog put 40,000 orders of one chain in hand at once. The chain needed two
seconds to check them, `max_check_age` is half a second, so every write was refused and every order was handed out
again. The guess at first was that the shared machine was to blame. On a quiet one it happened every time:

| | Three runs |
|---|---|
| No window (`8be0862`) | Two did not finish in 100 s. One had p99 27 s, and 14,797 lease moves. |
| A window for each chain (`00c5dd9`) | p99 591, 606 and 1,219 ms, all keeping pace |

The window narrows by half of each batch that comes near the limit, and widens while it is in use. The same commit
stopped leases from moving to executors whose own health had just changed.

## 3. Retries that starve accepted orders

Once accepting took over 250 ms, every request was sent two or three times, and each repeat took a place in the log.
Now the leader refuses new orders when more than 2 MiB have stood for 100 ms (a burst of 12,000 arrives before any has
waited), any message keeps a lease alive, and the client has a budget for hedges. Five seconds each at 30,000, 60,000
and 3,000 orders/s:

| | Throughput kept | Back under 100 ms | Refusal p99 | Lease moves |
|---|---|---|---|---|
| Before (`d36db77`) | 1.00, 0.92, 1.22 | not in 5 s, not in 5 s, 3.5 s | 880, 498 ms, none refused | 649, 0, 0 |
| After (`1e6b164`) | 1.13, 0.91, 1.14 | 3.5 s, not in 5 s, 3.75 s | 224, 323, 354 ms | 39, 0, 0 |

That is better, and not enough to call it solved. The first run on a fresh virtual machine, whose memory seems slow
until it has been touched, still collapsed: the queue was full, and only 2,000 to 9,000 orders were
in flight. We did not profile it, but three things fit. The leader looked each refused key up on disk under its lock, clients tried three executors before pausing,
and the window had shrunk to 256 because of delays that it did not cause. `1deb844` looks keys up together, charges
prompt retries to the hedge budget and raises the floor to 1,024. It was not timed by itself;
[performance.md](../docs/performance.md) has the figures with it.

## 4. A leader too busy to read

At twice the highest rate, the leader's rule for refusing hardly fired, and clients waited a second for any answer. The line was in its
sockets. Each connection's reader took the store's lock for each message, and applying held that lock nearly all the time, so the leader
read about one message a peer between two entries. Lanes' messages waited behind new orders in the same streams.

On one machine the load competes with Kestrel for cores, so these runs give each store two threads, which makes the leader the limit:
`--case overload --seconds 24 --rate 40000 --batch 50 --cpus store=2`, on 24 cores, one run each.

| | Throughput kept | Back under 100 ms | Refusal p99 | Accepted orders' p99 |
|---|---|---|---|---|
| Executors refuse when the leader keeps answering late (`5ac2ab6`) | 0.72 | 4.0 s | 432 ms | 4.4 s |
| And readers leave messages in an inbox, which is emptied before each entry (`7d7e723`) | 1.07 | 0.75 s | 151 ms | 0.8 s |

I built the executors' rule first, and expected it to be enough. It was not, partly because the leader's own quick refusals counted as
prompt answers and switched it off. It goes by answers that are late, not by answers that are missing, so that a failover refuses nothing.

With no limit on threads, at 55,000 and then 110,000 orders/s, the machine itself was full and the generator ran 600 ms late. That run kept 0.83 of its
throughput, and refusals took 36 ms at the median and 570 ms at p99.

"Late" was first a fixed 50 ms, which was wrong for slow disks. With 40 ms added to each log sync, at 6,000 orders/s, it refused 2,742 requests
while the leader idled, and accepting took 1,090 ms at p99. Late now also means four times the quickest answer seen: no refusals, and 128 ms
(one run each, on shared cores). The table above is from before that change. Three 45 s runs after it did less well, and missed their goals:
[The first release's figures](first-release-figures.md#other-cases) have them.

## 5. A rule that swung between all and nothing

The executors' rule refused everything while the leader was behind, and nothing after its first prompt answer. I took the misses for a lack
of CPU. A timeline showed the orders that became ready swinging between 17,000 and 53,000 a second, with acceptance taking up to a
second. Each opening let in a flood, which set off hedges, and the refusals that came were the leader's own, from the back of its line.

So a leader that is behind got a limit on the orders that wait for it. Prompt answers raised it by an eighth of their orders, and a
second without a late one lifted it, so a burst was still taken whole. The command above, on 24 cores of a shared machine, one run each:

| Rule | First rate | Throughput kept | Back under 100 ms | Refusal p50 / p99 | Accepted orders' p99 |
|---|---|---|---|---|---|
| All or nothing (`e05ca14`) | 35,000/s | 0.87 | 3.25 s | 8 / 197 ms | 1.5 s |
| A limit that halves, late at 50 ms | 35,000/s | 0.91 | 0.25 s | 2 / 38 ms | 0.48 s |
| The same, late at 100 ms (`c22a426`) | 30,000/s | 1.03, 1.03 | 0.25, 0.5 s | 2 / 88, 2 / 46 ms | 0.50, 0.54 s |

At 50 ms it began to refuse below the highest rate, which lowered the peak and so flattered its 0.91. Halving had a flaw that I found by
reading: after a short stall it halves what is left of the line, which says nothing of what the leader can do. The limit became what the leader
answered in 100 ms of being behind (`12be7fe`).

**That was worse under stalls.** In two T10 runs on a host that withheld much CPU, p99 was 6 and 13 s, where the old rule had 0.2 s with somewhat less
withheld ([baseline.md](baseline.md)). I had tested only steady overload. So I paused all stores together for 20 to 200 ms at a time, 40% of the time, at
22,000 orders/s, which is about what they can then carry. A rate measured across a pause is low, and the limit that it gave outlasted the pause and starved
the leader. Runs of 18 s, on 16 cores beside other work:

| Rule | Refused requests | p99, s |
|---|---|---|
| All or nothing (`7959c6d`) | 2,044, 1,461, 1,644 | 1.9, 1.6, 1.6 |
| A line of 100 ms, which grows slowly (`79b0df1`) | 4,834, 6,473, 5,377 | 4.7, 5.3, 5.1 |
| A line of 200 ms, which grows fast | 2,647, 3,467, 3,077 | 2.6, 3.3, 3.4 |
| A line of 200 ms, lifted by one prompt answer | 1,160 | 1.5 |
| **That, and the leader refuses after 300 ms, not 100 (`b7cb5eb`)** | 1,356 | 1.5 |

The last needs no timer to stay steady. Under lasting overload the line is twice as long as a prompt answer, so none comes. After a stall one soon does.
In one overload run each, refusals' p99 was 202 ms while the leader still refused at 100 ms, 47 ms with the last rule, and 29 ms with the slowly growing one.
I gave up those 18 ms.

**It still missed.** That run lasted 21 s, on a machine that held its first 35,000 orders/s with room to spare, and it recovered in 0.5 s. Three full runs on a machine that carried only
31,000 to 34,000 kept 0.91, 0.81 and 0.56 of their throughput and took 5.75 to 9.25 s to recover. Accepted orders waited 4 to 7 s, where the line before the leader is 0.2 s.
So the backlog stood *after* acceptance, where neither rule looked. [Section 7](#7-a-flood-inside-the-log) has the cause.

## 6. Repeats that keep a chain slow

With four shards at 70,000 orders/s on separate machines, one chain's process paused for 35 to 65 ms, and then stayed slow for seconds. Its
machine moved 150 to 165 MB/s where the others moved 112. All 160 lanes had taken the pause for a hung send and repeated it, several times
over. Reads had a budget for hedges, and sends had none, because a lane cannot tell one hung request from a slow chain.

An executor's repeats on a chain now have a budget of one in four sends (`adcd516`). T4 needs about one in twelve. Past it, a repeat only reads
the pending nonce, which shows what arrived. Runs of 15 s had a p99 of 654 and 421 ms before, and 142 and 130 ms after.

## 7. A flood inside the log

My plan was a third rule, which would refuse by the age of the oldest order that is ready to hand out. First I traced the leader twice a second, and the rule turned
out to be needless. Under overload a commit took 100 to 400 ms, and a batch 300 to 500 ms, so many ran out of `max_check_age` and were checked again.

Signatures went ahead of new orders *within* an entry. But four entries were in flight, each with a megabyte of new orders, and a signature waited for all four.
The priority was in the wrong place. An entry now takes 192 KiB of requests (`b18e00f`), and the flood waits outside the log, where accepted orders can pass it.

`--case overload --seconds 30 --batch 50`, one run each on a machine with other work. With one core for each store and four threads, from 25,000 orders/s:

| Requests in an entry | A commit | A batch | Late batches | Orders/s under overload | Refusals' p99 | Accepted orders' p99 |
|---|---|---|---|---|---|---|
| 1 MiB | 70 to 380 ms | 140 to 540 ms | 158 | 29,444 | 297 ms | 1,156 ms |
| 192 KiB | 9 to 54 ms | 34 to 108 ms | 0 | 40,998 | 27 ms | 574 ms |

With two threads for each store, from 48,000 orders/s, smaller entries cost throughput and larger ones time:

| Requests in an entry | Throughput kept | Refusals' p99 | Accepted orders' p99 |
|---|---|---|---|
| 1 MiB | 0.95, 0.95 | 187, 469 ms | 1.2, 1.7 s |
| 512 KiB | 0.88 | 132 ms | 1.0 s |
| 192 KiB | 1.02, 0.88, 0.87 | 52, 107, 60 ms | 0.7, 1.0, 1.0 s |
| 64 KiB | 0.82 | 33 ms | 1.0 s |

The price is a ceiling on slow disks: about 1,100 new orders for each commit's time, or 27,000 a second at 40 ms.

### One rule in place of two

The line still swung between 2 and 20 MB, and the two rules were the cause. The leader refused everything until its line had drained. That left each executor with nothing waiting, which
lifted its limit, which let in the next flood. The leader now holds a standing line at 4 MiB by refusing only the excess (`451ae1a`), and the trace is flat.

Then I ran section 5's stalls again, at 20,000 orders/s, and the new code refused more than the old. Requests now wait longer after a stall, by design, and both rules took that for overload.
A refusal costs an order a second of `Retry-After`, so any line that drains sooner is better waited out.

| Who refuses | Refused requests under stalls | Their runs' p99, s | Kept under overload | Refusals' p99 |
|---|---|---|---|---|
| As before (`db134ba`) | 414, 609, 879, 395 | 1.2, 1.2, 1.6, 0.8 | Above | Above |
| The leader after 300 ms, and executors after 100 ms (`5784c26`) | 1,372, 988 | 2.2, 1.4 | 0.82, 1.00 | 141, 87 ms |
| The same, and executors after 300 ms | 1,566, 1,846 | 3.3, 2.7 | 0.83 | 100 ms |
| The leader alone, after 300 ms | 762, 882 | 1.4, 1.5 | 0.90 | 118 ms |
| **The leader after 750 ms; executors repeat its refusal for 30 ms (`751c3b4`)** | 0, 257 | 0.8, 1.3 | 0.89 | 80 ms |

The executors' rule of sections 4 and 5 is gone. It was built because the leader's refusals were slow, and they were slow because its entries were large. The first second of an
overload now waits in line, since nothing tells it from a burst.

The share kept varies by a tenth between runs of one binary. Those runs began at 36,000 to 38,000 orders/s. With two threads the leader's rate dips by half every few seconds, probably for checkpoints and garbage collection, and the doubled load competes for the same
machine. Reading a refused order costs the leader about a tenth of what an accepted one does. [baseline.md](baseline.md) has full runs on a quiet machine.

## A block too large to read

One of these runs failed its audit: 170,535 orders never ended. The backlog had filled a block whose receipts passed our limit of 64 MiB
on a reply, and the follower asked for it again for ever. No overload is needed for that, since anyone can fill a real block with logs.
Such a block is now read by hash (`f6aa7ed`). A follower that was behind also fetched 16 blocks to report two, which kept it behind.

## Left open

Under heavy CPU starvation (three clusters of 35 processes on four cores), leases change hands without end. No promise broke, but orders
waited minutes. Leaders now [back off](elections.md#backing-off), which did not raise the throughput.
