# Overload: three ways to collapse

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

## Left open

Under heavy CPU starvation (three clusters of 35 processes on four cores), leaders and leases change hands without end.
No promise broke, but orders waited minutes. Timeouts that lengthen under churn would help, at the price of slower
failover just after it.
